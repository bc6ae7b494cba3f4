# WF2. A chief that kept pausing with its zone was left late

**Showed.** A model tester staged it in simulated time. A third of 14 machines, with the chief, ran for 10 ms in every 900. Calls then waited up to 890 ms for as long as that lasted, and 100 before [the new pacing](../decisions/pacing-censuses.md). No release had the bug.

**Cause.** Three late members pass for an overload, in which a shard left a chief only for a second's silence. It ignored that the chief had [asked to be replaced](qd2-a-chief-that-keeps-pausing.md).

**The first fix** heeded that in an overload too. But a chief asked only after five pauses, however long. On real processes, with pauses of 800 ms in the first chief's zone of 15 machines, write p50 was 1,538, 686 and 62 ms in three such faults.

**Fix.**

- Late members make an overload only if the chief has named a pause too. Otherwise a shard asks the next chief after 150 ms of silence, where it waited 400 or a second.
- That would [scatter the shards](qo4-many-machines-on-four-cores.md), but any answer from the first chief, however late, now brings them back.
- A pause counts in full, so one of 400 ms has the chief ask to be replaced. It goes on asking for ten seconds, so that all shards hear it.

On 66 quiet machines in simulated time, write p99 in the first three seconds of that fault went from 1,007 ms to 281. That is about what it is when the chief is spared: a look gives a machine that was prompt 250 ms. [The journal](../decisions/steady-census.md) has more.

**Cost.** While the first chief is held up for over 150 ms, the second asks every machine too.

**Tests.** `rollback.TestAChiefThatBeginsToPauseWithItsZoneIsSoonLeft` and `TestAChiefThatKeepsPausingWithItsZoneTakesNoCensus`.
