# BF10 and BB4. `safe-to stop` counted a witness that could not save

**Found by** two model testers, on real processes. One of six machines had a data folder that failed, or a cut link to another. `safe-to stop` said yes to two others, and every write stopped. `status` had not shown the folder.

**Cause.** The admin port worked the panels out by itself, and counted each machine that answered it. Whether a machine saves a shard's marks is known only between those two.

**Fix.** Each shard that stays is asked, and [has the machines that stay save](../../internal/daemon/witness/rehearsal.go), by the call that a write would make. It goes by the panels that it really owes, and by the stand-ins for its own folder. A shard that works and does not say counts as a no. `status` names a machine whose folder fails.

The shards could have said who has lately saved. But an idle shard asks nobody, and a busy one only four, so the sixth machine of BB4 would never have been heard of.

**Cost.** A `safe-to` about a machine has each shard make up to four calls, or more if one is late, and each call is a sync. It waits up to 1.5 s for a machine that hangs. A list of routes makes one more call to each machine.

**Tests.** `witness.TestARehearsalSaysWhetherWritesWouldGoOn` compares each answer with what a write then does. It replaces the admin port's test of eight machines. `admin.TestWhatIsSafeToTakeAway` has the rest.
