# BE3, BE7, BE11. The clients gave up on answers that were on their way

**Showed.** Over a slow link, `mayfly bookings` and TypeScript's `log` asked for one page until they failed (BE7). With two gateways, `mayfly feed` began a large cancellation again for ever (BE11). With a patience of 5 s, TypeScript's follower threw on a quiet route (BE3).

**Found by** a model tester, on real processes.

**Cause.** A whole answer had 12 s. A gateway counted as vanished when its pings waited behind its own data. A wait that the client had asked for counted against its patience.

**Fix.** In each client one type makes every request, and times only silence. Unanswered pings end no request that would lose part of an answer by that. A long poll's wait is added to its time.

**Cost.** A call can outlast its patience while its answer keeps coming. A gateway that vanishes amid an answer is left after 12 s, or 5 s amid a stream's update, where Go took one.

**Test.** `client.TestAnAnswerIsReadForAsLongAsItComes` and `client.TestAFeedIsNotLeftAmidAnUpdate`. `e2e.TestBothClientsAndTheCommandReadAlike` runs one table against all three, since BE2 and BE7 had been fixed in Go alone.
