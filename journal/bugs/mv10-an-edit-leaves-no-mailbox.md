# MV10. One edit of the cluster file leaves no mailbox server

**Found by** a model tester, on real processes. The edit moved both mailbox servers to two new machines with shards. No route served until it was undone.

**Cause.** `Edits.On` makes the removals at once, but a machine with shards must be admitted by the catalog, which takes mail. The file is checked as a whole, and the list that results is not.

**Fix.** What a file takes away now passes `IfSpared`, as drains and flags do. What it adds counts at once. A machine keeps a server that cannot be spared, says so, and asks again each second.
Only the machine itself may give up a kind for an outside service, since only it knows that it has been started with one.

**Cost.** A server that the file no longer has may run on while other machines are dead or have yet to join.

**Test.** `membership.TestAnEditThatMovesTheMailboxesToNewMachinesLeavesOne`, `TestAMachineGivesUpItsMailboxServerOnlyOnceOthersRunThem`.
