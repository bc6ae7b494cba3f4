# CL5. A slow consumer of Watch was given ever older seat maps

**Showed.** Taking 0.5 s over each, it was given a map that was 28 s old, 20 s after the last write.

**Found by** a model tester.

**Cause.** The client read an event only when the consumer had taken the last. The gateway skips states only once the client's window is full, and Go's is 4 MB.

**Fix.** `Watch` reads on a goroutine of its own, and keeps only the newest map.

**Cost.** One goroutine for each watch.

**Test.** `client.TestASlowConsumerOfWatchGetsTheNewestMap`.
