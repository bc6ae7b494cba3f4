# A81. With A19's fix, a machine that went back served in three cases that `552bef5` had caught

**Showed.** By reading [that fix](a19-hidden-pause.md), and then in tests. A machine is resumed from a snapshot of its memory, and its clocks hide the pause. An old disk served if:

- the machines that answered first had been cut off, and one that knew better took between 250 ms and a second;
- only such machines were within reach, and none of them was a witness;
- every machine with shards had gone back, and the four without took between 250 ms and a second, which is [A54](a54-a-clock-within-the-snapshot.md) again.

**Found by** reading. The reader is not recorded.

**Cause.** The fix asked every machine what it knew, and no longer read any clock. But a machine that knows nothing still shows that time has passed.

**Fix.** Each answer to a look has its machine's time. If that has leapt ahead by over 250 ms, no call is answered until the last count has been noted again, which needs a witness and gives every machine a second.
A machine whose clock has not been read before vouches for nothing until then. And if four or more have no shard, a look waits up to a second for the first of them, unless they have lately been late.

One machine's clock raises such a doubt at most once in ten seconds, so a broken one stops nothing.

**Cost.** A shard's first call waits for one more round. So do all calls when any machine's clock is set ahead. If all the machines without shards fall silent at once, calls wait for a second, as at `552bef5`.
An older program's answer has no time, so during a rolling upgrade only the upgraded machines can show a leap.

**Test.** `progress.TestALookoutWaitsLongerWhenThereIsCauseForDoubt`, a case of `TestAMachineGoesBackWithItsMemoryAndItsClocks`, and `TestAClockThatKeepsLeapingStopsNoShard`. We had no hypervisor.
