# Storms at the peak

When 30% of the workers are killed, every route should write within 1 s. **That is still missed whenever one crew loses three of its five.** We tried three designs after [the earlier ones](restarts.md#storms), and kept none.

The runs had 40,000 writes a second and `--past 20000`, on a 32-core AMD EPYC VM where other work took up to eight cores. No answer was wrong.

## Where the time goes

This is a crew of 500 routes that loses three workers. In a first run of `peak.sh storm`, that stopped some route for 1.3 and 1.9 s. These times are rounded, from storms with the shorter logs below.

| seconds after the kill | |
|---|--:|
| the first new worker has joined some routes | 0.35 |
| half of the routes have a majority | 0.5 |
| half have a leader, and nine in ten | 0.6, 0.85 |
| nine in ten have replayed | 1.0 |

The cold start is 0.2 s of the first row. Before it, the keeper reads the records' counters.
Each survivor then fills its core for about a second, with elections, replays and the backlog of the routes that are back. The new workers are half idle, but their links are full of logs.

## What we tried

Each of two valid runs had four crews, and eight storms 5 s apart. Each storm killed three workers in each of two crews, which is worse than most draws. The first two designs were on in every other storm.

| | longest wait of a route for a new hold, s | in the other storms |
|---|---|---|
| A survivor invites the new worker to stand (`0ad53cd1`) | 1.68, 1.59, 1.46, 1.43 | 1.53, 1.29, 1.08, 1.51 |
| That, and new workers rest from reading logs once every route has a majority (`38373112`) | 1.56, 1.17, 1.38, 1.31 | 1.27, 1.03, 1.12, 1.22 |

**Invitations spread the leaders, and lost.** In simulated time the survivors ended with 143 routes of 500, for 430. But a write then waited 130 to 260 ms for a new worker's replay at the median, and about 100 for a survivor's. Its fetches share the link with the logs.

**The third design was shorter logs** (`cadfdf51`): a group with no snapshot for 15 s got a third of its share of the worker's 48 MB. It was on throughout the second run, and so may be why the last column's mean fell from 1.35 s to 1.16. Other code had changed too.
We took it out because each snapshot rewrites a manifest that lists every earlier snapshot's history. On a route that is days old, three times the snapshots would write nine times those bytes (calculated). A run of minutes would never show that.

## The code that stayed

One invalid run each had three crews, and phases of 8 s. The machine was so busy that write p99 was 61 and 80 ms before the faults.

| | longest wait for a new hold, s | waits were normal |
|---|---|---|
| `peak.sh storm` | 0.96, 0.92, 1.40 | after 3 s the third time, and twice not within 8 |
| `peak.sh stall`, twice | 1.73 | after 4 s the second time, and once not within 8 |

In the two runs above, waits were normal after 2 s in 11 storms of 16, and not within the phase in the rest.

## Not tried

The keeper could bid one above the incarnation that the dead worker last reported, and read no counters first. That would save about 0.08 s, but a bid that lost would cost a second launch.
