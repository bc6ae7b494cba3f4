# When a retired sailing's details are gone

**Problem.** A customer's details were still in new backups twelve retentions after their sailing was retired. With lives of 10 s, 88 MB of retired sailings and trimmed log were still on the shards after two minutes. Nothing promised a time.

## Where they stayed

The first was seen on real processes. The others were found by following a command's bytes through the code.

| place | why | now |
|---|---|---|
| Tables that no snapshot needs | A worker listed its partition after 5 to 7.5 s, and waited 12.5 s more for peers that might be reading. Its successor began again. | The grace is a quarter of what the worker's life has beyond 8 s, and at most 10 s. With none, no step waits for a tick. |
| A long history of retired sailings | It is read before it goes, and the progress was saved only at the end, or when enough rows had been kept. These leave none. | Progress is flushed once in a grace period. |
| A table that was less than half dead | It was swept only for the room. A hold that outlives the log is copied into a table, and an idle route merges nothing. | Once the history has given up a retirement, every table with a dead row is swept. |
| Raft's log | Only a command with a place in the history made a flush due. A call on a retired sailing has none. | Any command does. |
| The history | A volume goes with its last command, and could span a quarter of the retention: 42 hours. | It spans an hour at most. |

The first two are one kind: upkeep whose progress dies with its worker. Merges, sweeps and copies already keep theirs, a table at a time.

## Options

These were reasoned about, and not built.

- **Store each table's time of death,** so that the grace outlives the worker. That costs a write for each, and rests on clocks. The grace is only a courtesy: a peer whose copy fails goes on with the newer snapshot, and keeps what it has.
- **Sweep at every retirement.** Each would rewrite a table of up to 1 MB in every run, on five nodes, and gain nothing while the history still has the commands. Waiting for the trim gathers a retention's worth of retirements into one pass, for one more number in the manifest.
- **Encrypt each sailing and drop its key.** The key would have the same problem, and every booking would pay.

## The time

Count from the `retire`, or from any later call that carried the details.

| gone from | within |
|---|---|
| the records, and so new backups | the retention, a quarter of it more but at most an hour, about two minutes, and the time to rewrite the tables that held them |
| the files of Mayfly's own shards | a minute more, and 1.5 s for each MB on the shard |

That bound is reasoned from the timers. It assumes that the route has a leader and that its nodes are up; one that was down erases when it has caught up. A lone machine counts only [confirmed time](clock-leaps.md). A write that lands after its delete is found by the next listing, within ten minutes. A history so long that it is [bundled](../bugs/w3-a-busy-routes-history.md) takes up to three lifetimes more, and a volume from an earlier program a quarter of the retention.

Old backups and a route's predecessors keep what they had. An outside store frees bytes in its own time. The sailing's name is kept for good.

## Measured

With a retention of 5 s, 15,000 holds of 1 KB were made and retired on one route.

| | lives | on the shards |
|---|---|---|
| `cb00b65` | 10 s | 88 MB, and 89 MB two minutes later |
| now | 10 s | 80 MB, and 0 MB 15 s later |
| now | 4 s | 64 MB, and 0 MB 15 s later |

**Tests.** `e2e.TestACustomersDetailsAreErasedAfterARetirement` searches new backups and the shards' files, on an idle route whose workers live 10 s. `rsm.TestARetiredScopeIsErasedHoweverShortTheWorkersLives` goes down to lives of 2 s, and `TestAHistoryThatTakesLongerToReadThanAWorkerLivesIsTrimmed` has the second case.
