# CL6. A burst that fitted got 429s, and so did other customers

**Found by** a model tester, on real processes. On an idle cluster, 489 of 5,000 long holds got 429, though all was over in 0.5 s. So did four of eight commands of 120 KB, and 11 of another customer's 179 holds during a batch.

**Cause.** A leader takes 1 MB of commands, but [the courier's window](../../internal/groupclient/gate.go) counts calls and not bytes. The courier hands the leader's refusal to the caller at once.

**Fix.** A leader that lacks room for a write's bytes says so, and the courier [puts the write back in its line](../../internal/groupclient/room.go). The line then sends no more bytes than it had on their way, and twice as many with each round of answers.
Such a write is refused only by the usual rule for overload, or if it is turned away after five seconds. A fixed window of bytes would not do: several gateways share a leader's room, and a late snapshot takes it away.

**Cost.** A write that is turned away is mailed again. The protocol has one more verdict.

**Test.** `sim.TestABurstOfLongWritesOnlyWaits`.
