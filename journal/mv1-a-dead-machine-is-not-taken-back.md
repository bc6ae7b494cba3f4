# MV1. A dead machine that returns is not used, if the catalog needs it

**Found by** a model tester, on real processes. A machine with a mailbox server was off for `--move-after`. It returned when the two others with mailbox servers were down, and no route served in 45 s. Launchers did the same.

**Cause.** `topology.Of` leaves out a dead machine's servers unless the list shows their kind to be scarce. Only the catalog can change the list, and it cannot run without those servers.

**Not yet fixed.** `membership.TestADeadMachinesMailboxIsALastResort`, expected to fail. It shows only the map.

**Test.** They could stay in the map as a last resort, or count as soon as a seed hears their machine.
