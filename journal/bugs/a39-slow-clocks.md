# A39. With A19's fix, four slow machines without shards all but stopped every route

**Showed.** In a review of [A19](a19-hidden-pause.md)'s fix, with real processes. Five machines with every role were well, and four more had only a gateway. Those four's `up`s were let run for 10 ms in every 860.
Two routes took 10 holds in 8 s, and one took none for 5.2 s. `e938bad` took 440.

**Found by** a review.

**Cause.** Every shard read only those four clocks. It gave a reading up after 130 ms, and threw it away when it came. It then asked every machine, which waited for the slow ones too, and read no clock meanwhile.
So a store call waited for two such rounds, which is longer than its caller does.

**Fix.** Once a shard's four clocks [have been slow](a54-a-clock-within-the-snapshot.md), the last is that of a machine with shards. A late reading still clears its calls, and neither it nor a round holds up the next.
The same case took 298 holds, with no gap over 0.9 s.

**Cost.** While all four of its clocks are slow, a shard's calls still wait for one reading, and it may have some ten under way to each.

Shards now [ask every machine](a19-hidden-pause.md). The same case then took 23 holds a second in place of 45, with no gap over 0.4 s.

**Test.** In `progress`: `TestAShardHardlyWaitsForMachinesThatHaveBeenSlow` and `TestSlowMachinesDelayACallByOneQuestion`. They replace two tests of the clocks, which failed without the fix.
