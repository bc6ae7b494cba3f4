# Waiting for silent witnesses: tried, and not kept

**Problem.** Two ways to lose a write rest on doing without a silent machine. A disk is let in although a keeper's or gateway's machine that knows better is down ([N1](../bugs/n1-all-who-knew-went-back.md), [T2](../bugs/t2-a-dead-keepers-machine.md)).
And a resumed shard answers although a peer that knows better is only late ([N4](../bugs/n4-memory-goes-back.md)). A leader is promised only once faults stop, so a longer wait is a candidate for both.

**Attempt.** Its code was not kept. It took the chiefs as a saved set, since they follow from the saved list of machines. A start waited for all of them, and a machine that had been prompt had a second to answer a look.
Both ran once on ten machines as processes.

| | now | the attempt |
|---|---|---|
| N1's test with a dead keeper's machine | the old disk serves | it waits |
| Ready after a power cut from which one machine without shards does not return | 2.3 s | not within the 60 s that we waited, and nothing would end that |
| Write p99 in the seconds after one `up` in front is paused | 242 ms | 999 ms |

**Why it is not kept.**

- **The first half stops every route, with every disk whole and every shard's machine up.** That is T2 again, and such a start must need no operator. Nor can the cluster declare the machine dead, since its catalog waits too.
  The loss that it prevents takes a revert of every seed and of every other machine that answers, landmarks included. Even then it only moves the line: the one that knows may have just a launcher, and a start cannot wait for each of a thousand.
- **The second half only moves the line too.** A route with a healthy majority must answer within five seconds beside a dead machine, so [some limit](../bugs/a19-hidden-pause.md) must end the wait. To ask most seeds before dropping a machine adds nothing, since in this case they have gone back too.
  Where they have not, a peer already has its second.

**No fix keeps the promises.** We first left this case of N1 open by choice. But take a machine F with no shard, beside five seeds of which one has a keeper, and two runs that are the same until a time T.

1. The power fails at T. Every machine but F returns with its own disks, and F never does.
2. Every machine but F is snapshotted whole at T. A seat is sold, and F hears of those counts. The power fails, the others return from their snapshots, and F never does.

Let the first outage last until the second ends. Every live process then reads the same bytes and clocks in both, and gets the same silence from F, for ever. So a program serves in both or in neither, and the promises of `6a125c19` make it serve in the first:

| promise | what it says of the first run |
|---|---|
| A cluster that restarts on the same folders carries on after a power cut. | It asks only that every seed and shard returns, and they have. |
| "A minority's faults need not stop", in `docs/promises.md`. | A route that must catch up needs the catalog, its shards and a keeper, and has them. |
| "Unless it is still a seed, no store call and no restart waits for it", of a dead machine, in `docs/operate/machines.md`. | F is one after `--move-after` at the latest. |

The last alone would allow a wait until F counts as dead. That only delays the second sale, since F never returns. And it allows none if F was already dead at T, and in the second run came back for a while.
So the seat is sold again in the second run by any program that keeps those promises. A longer wait could save only a run in which F returns in time.
