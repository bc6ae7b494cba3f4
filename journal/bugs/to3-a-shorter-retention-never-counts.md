# TO3. A shorter retention never counted

A model tester found it. One machine of six was down during a rolling restart with a shorter `log-retention`, and was then drained. The cluster kept the longer one.

**Cause.** The votes were judged only when a machine's word changed.

**Fix.** To judge them again at every loss would let one death undo a raise, with the votes of an older edit that came late. So the choice is still made when a word changes, and noted as `Setting.Next`.
That takes most machines changing to it from the cluster's own value, with no longer flag against their files. Any longer value that a machine is given afterwards cancels it. A loss only ends its wait.

**Cost.** The list of machines has two new fields.

**What stays.** A backup that is restored on machines with other names keeps its longer retention. Their first words cannot be told from old files, and trimming cannot be undone. A restart of most with the flag shortens it.

**Test.** `TestTheRetentionWhenAMachineIsLost`.
