# TZ3. Reads stopped when one of three full shards died

**Found by** a model tester, on real processes, in two runs of two. Reads were answered beside three full shards. One of those machines died, and a write came. Every read then timed out, until there was room. It is a way into what is left of [K122](k122-three-full-shards.md).

**Cause.** A leader turns writes away only while a majority [says that it is full](../../internal/node/full.go). A dead shard's node does not. So the write is taken, only two records store it, and reads wait for its commit.

**Fix.** Every answer of a shard [says how much room it has](../decisions/full-disks.md), so a new worker knows from its claim. A leader turns writes away while it has no majority without the full ones, counting out any node that is silent or stalled. A handover is too short for that.

An earlier fix was built, and taken back:

| option | why not |
|---|---|
| Turn writes away whenever the nodes that are heard make a majority only with the full ones | Built. Reads went on under the same workers. But new workers learn that a disk is full only from a write, and then no read was answered in 20 s. Workers are replaced at every `--lifetime`. By reading, it would also refuse writes during each handover beside two full shards, and have the leader resign to no purpose. |
| Drop the write by an election, as for three full shards | The two nodes that have stored it vote for no node that lacks it, and two votes elect nobody. |
| Every new node probes its shard before it serves | One more write to the store for each node's start. It does not help if the disk fills, or the shard dies, just before a write. Not built. |

**Test.** `sim.TestReadsGoOnAfterOneOfThreeFullShardsDies`, under the same workers and under new ones.
