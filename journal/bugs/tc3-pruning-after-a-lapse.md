# TC3. One backup after a leap of the clock or an outage removed all the others

**Found by** a model tester, by reading. Two more then showed it on real processes, as TC3 and TA4.

**Cause.** A backup's age was one reading of the wall clock, less its date.

**Fix.** Age is the sum of the gaps since, without the lapses. A lapse is longer than any gap that thinning leaves (`--keep`, but from an hour to two days), and over twice the gaps beside it, so weekly backups age as before. A leap and an outage look the same, and after either the older backups are wanted most.
Keeping only the last backup before the gap was simpler, but that one may be from after the accident.

**Cost.** Deleted data stays in a series longer by the length of an outage. `--keep 0` still removes at once.

**Tests.** `TestALeapOfTheClockOrAnOutageDoesNotEmptyASeries`, `TestRareBackupsAgeAsAnyOthers`.
