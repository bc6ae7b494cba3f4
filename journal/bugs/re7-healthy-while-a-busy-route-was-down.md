# RE7. With `--idle-after`, `/healthz` and `/readyz` passed while a busy route was down

**Found by** a model tester, on real processes. They passed for about three seconds after each change of keeper.

**Cause.** A keeper counted every group that it had not seated as asleep, and so as serving, and one that it was waking too. A new keeper has seated none.

**Fix.** The keeper notes which records of each group it knows nothing of: all when it starts or sees the group down, and one when that shard restarts. While most are unknown, and it has not seen the group serve since, the group is down. A check that finds the records caught up ends the note.
To count only a route with callers as down would have kept readiness quick, but leaves [K144](k144-untried-sleepers-counted-as-serving.md).

**Cost.** Readiness now waits for the keeper's rounds, which read 2,000 routes a second at most, and after a restart of everything wake each route once. With 100,000 routes that should be a minute after a change of keeper, and minutes after a restart; it was not measured. Calls are served meanwhile, as before.

**Test.** `TestANewKeeperCountsNoRouteThatIsDownAsServing`, with a guard.
