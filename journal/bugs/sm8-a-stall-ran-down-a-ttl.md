# SM8. A stall deleted streams that had a live reader

**Found by** a model tester, on real processes. With a TTL of 5 s, a pause of the shards for 4 s deleted 12 of 24.

**Cause.** The TTL ran while no renewal could be logged. Nor could the state machine see the stall: a leader runs commands before they commit, so it went on firing timers on time.

**Fix.** A leader that has committed nothing for 300 ms, or three of its store's usual calls, fires no timer. A stream's timer fires at each quarter of its TTL, and only that timer ends it.
If it is over 100 ms late, the deadline moves by as much. Clients then have at least as long as the delay to come back, between 1 and 10 s. That covers a dead leader, a full stop and a restore too.

| option | why not |
|---|---|
| a renewal carries its read's time | the read is itself held up, so there is no renewal to carry it |
| one heartbeat timer for the group | it measures exactly, but no group with a TTL could sleep |
| one timer, at the deadline | an outage that ends just before it goes unseen, and leaves a reader no time |
| a whole TTL after any outage | a failover of 300 ms could keep a stream of 30 days for 30 more |

The first try scaled the 300 ms by the group's store latency. That figure counts calls that are under way, so it grew with the stall, and no timer was held. The tester's script passed all the same, and the simulator did not.

**Cost.** Five timer commands in a TTL in place of one, each of which wakes a sleeper. The part of an outage before the first timer that it delays is still counted, which is a quarter of the TTL at most. Every state machine's timers now wait out a stall.

**Tests.** `TestAnOutageTakesNoStreamFromItsReader`, `TestAnOutagePutsOffAnExpiryByNoMoreThanItsLength`, `TestNoTimerIsStampedWhileItsGroupCannotCommit`.
