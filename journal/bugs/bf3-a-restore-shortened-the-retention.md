# BF3. A restore on several machines shortened a single machine's `log-retention`

**Found by** a model tester, on real processes. A machine kept 30 days. Five that were restored from its backup trimmed the log to what their file said.

**Cause.** A backup took the retention from the list of machines, and a single machine's list has no settings.

**Fix.** A single machine's card has it, and the backup takes it from there. It costs nothing. Such a backup from 0.4.0 or before still lacks it.
The same mistake ran the other way: a single machine that was restored went by the default. It now keeps a longer retention, unless it is given the flag.

**Test.** `e2e.TestASingleMachinesBackupHasItsRetention`.
