# K280. Stories of sleep passed by their seeds' luck

**Found by** a model tester, who ran the stories with other dice. All 49 stories of sleepers were then run on 25 seeds each, with the new `-sim.sleepers`. Five failed in some.

| story | failed in | why | now |
|---|--:|---|---|
| `TestACrowdOfSleepersWaitsInLineOnlyBesideABusyRoute` | 5 of 100 | It counted the workers when the calls were answered, which a majority does before the fifth has started. | It counts a second later, in 20 seeds. |
| `TestASenderStaysAwakeUntilItsReply` | 3 of 25 | The sender was given an old list, and the group that had ended replied. So it rightly slept. | It looks at the outbox, in 8 seeds, and fails if every message is answered. |
| `TestATimerFiresThatWasSetLongAfterTheOrderToSleep` | 1 of 25 | Only node 1 was to hear the order, but its host also had the leader and a third node. | It replaces workers until that is not so. |
| `TestRoutesSleepAndWakeBesideADeadShard` | 4 of 25 | A dead shard's worker lasts for two routes at least, so eight routes may take four. It allowed three. | It allows four, and demands that no other worker is replaced. |
| `TestNoTimerIsStampedWhileItsGroupCannotCommit` | 1 of 25 | A bug: see below. | It runs in 25 seeds. |

The first four tests were wrong, and the system was not changed for them.

## A timer fired on time while writes waited for the shards' clocks

**Cause.** A route that is heard on too few machines asks its shards the time before it logs a write. While they hung, the write was in no entry, so no commit was owed, and the leader fired a timer on time.
That hid the outage from the state machine, which might end a lease whose renewal was waiting.

**Fix.** A leader holds its timers while a call has waited as long for the shards' clocks as it would for a commit.

**Cost.** Such a timer is late by the outage, as it is on more machines.
