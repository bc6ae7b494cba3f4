# CA5. One wrong clock of three keeps every route down after a restart (open)

**Found by** a model tester. Two gateways had joined a single machine, and one was an hour off. After the first machine's restart no worker started, until that clock was set.

**Cause.** A clock that is new needs two others that agree, or with few seeds all that answer. That is on purpose: two machines may have drifted together. [U7](u7-tie-of-clocks.md) is the same rule beside dead machines.

**Fix.** None has been tried. To let two of three vouch gives that protection up. Before the restart, `up` knew which clock had leapt away, and could keep that in its folder.

**Test.** `timecheck.TestOneWrongClockOfThreeKeepsNoWorkerFromStarting` is expected to fail.
