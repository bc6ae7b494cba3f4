# MV10. One edit of the cluster file leaves no mailbox server

**Found by** a model tester, on real processes. The edit moved both mailbox servers to two new machines with shards. No route served until it was undone.

**Cause.** `Edits.On` makes the removals at once, but a machine with shards must be admitted by the catalog, which takes mail. The file is checked as a whole, and the list that results is not.

**Not yet fixed.** `membership.TestAnEditThatMovesTheMailboxesToNewMachinesLeavesOne`, expected to fail.

**Test.** An edit that `IfSpared` would refuse could wait for the machines that make up for it.
