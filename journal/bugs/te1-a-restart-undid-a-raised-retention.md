# TE1. A restart undid a raised `log-retention`

**Found by** a model tester, on real processes. The retention was raised to an hour on one machine. Another restarted, and entries were trimmed after 7 s.

**Cause.** [XC6's fix](xc6-settings-that-differ.md) ranked any difference from a machine's last start above all that it had heard. That took in an earlier edit of its file, a joined machine's first file, and the removal of a flag that had long been overruled.

**Fix.** A running machine ranks an edit when it sees it, and keeps that rank for its next start. The other two are no change.
To pass over every value that the cluster has had and left would also have ignored an operator who goes back to one.

**Cost.** `machines.json` has a new member. An old edit that reaches a running machine only after a later change still counts as new. So does a changed command line, which nothing shows before the start, also where a flag's removal uncovers an old file's value.

**Tests.** `TestARestartUndoesNoLaterChange`, `TestAnEditThatARunningMachineHasSeenCountsAtItsNextStart`.

The ranks [have since been replaced](../decisions/settings-without-ranks.md).
