# RE1. After a restart beside a dead machine, a shard waited 4.8 s for nothing

**Found by** a model tester, on real processes. A machine with a shard was dead and healed. The others restarted, one seed a moment late. In 5 power cuts of 13, the first write came 5.5 to 7.3 s after the last start. With no dead machine it took 1.2 to 2.0 s.

**Cause.** A shard that has not heard every seed [asks whether its routes could do without it](../../internal/daemon/witness/warrant.go), and is not judged again until it has the answer. With the catalog down, [that](../../internal/daemon/admin/redundancy.go) reads every shard's copy three times in a row, and each waits 1.5 s for the dead one.

**Fix.** While it waits for that answer, the disk is judged again four times a second. The first verdict that has heard everyone ends the wait.
On four quiet cores, the tester's 20 power cuts then took 1.9 to 2.7 s. On two busy ones most took about 4 s, and one in each of two runs took over 5.

**Cost.** Those calls, while a seed is silent.

**Test.** `progress.TestAShardStartsAsSoonAsTheLastSeedHasCome`.
