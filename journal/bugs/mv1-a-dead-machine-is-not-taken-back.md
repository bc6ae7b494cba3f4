# MV1. A dead machine that returns is not used, if the catalog needs it

**Found by** a model tester, on real processes. A machine with a mailbox server was off for `--move-after`. It returned when the two others with mailbox servers were down, and no route served in 45 s. Launchers did the same.

**Cause.** `topology.Of` leaves out a dead machine's servers unless the list shows their kind to be scarce. Only the catalog can change the list, and it cannot run without those servers.

**Fix.** Seeds and keepers' machines ask the dead each second, and use the servers of those that answer. The list and the witnesses stay as they are until the catalog runs.
To keep all such servers on the map would have dealt each lane a dead mailbox server for good.

**Cost.** Up to sixteen calls a second from each of those machines, while any is dead.

**Test.** `instance.TestTheServersOfADeadMachineAreUsedWhileItAnswers`. It replaces `TestADeadMachinesMailboxIsALastResort`, which demanded that other design.
