# Trusting the disks

**Problem.** A machine that dies in a power cut keeps every route down ([L3](../bugs/l3-restart-beside-a-dead-shard.md)), and so does a restart beside two dead ones. No protocol avoids that without a risk.
The only way out was to start an empty machine under the dead one's name, which needs a spare machine at the worst hour. There are two waits in a row: each shard waits for the dead seed's word on its disk ([A3](../bugs/a3-witnesses-not-asked.md)),
and then each rejoin waits for the dead shard's record. The catalog waits too, so it cannot carry the decision.

## The rule

Of every quorum, a rejoin needs a trusted record, or all its records. That is the old rule in other words. A warrant adds a third way: so many suspects that are not lost.
With two, a write is lost only if two disks went back unseen while its third copy is silent. With one, Mayfly assumes what ordinary Raft does. `--trust-disks-after` gives the first. The command gives the second, but only to routes for which the first is not enough.

`rejoin.TestWhichRecordsMakeAWitnessSet` compares the code with that sentence in all 1,024 states of five records. The planner calls the rejoin's own test, so the command cannot promise what a rejoin would refuse.

## How the word reaches a rejoin

| option | why not |
|---|---|
| Through the catalog. | It is waiting too. |
| A timer in each worker and each shard. | Two waits in a row, and a worker's starts afresh when it is replaced, so a wait of over ten minutes would never end. A prototype with waits of 10 s served after 24 s. An operator would still need another way in. |
| Keepers tell workers, with the registry's answer. | It is lost when a keeper restarts, the catalog's own rejoin asks no keeper, and a shard's wait would need a second channel. |
| A field in every answer of the store. | It costs no call, but changes the store's public contract and the hot path, for something that is used once a year. |
| The operator's machine writes it to each store. | A shard that waits takes no calls, and its store may turn out to be another cluster's. |
| **Each shard gets it from its own `up`, and stores it with its next count.** | Chosen. It ends both waits, outlives workers and keepers, and names the boot, so a snapshot that has it is worth nothing. |

A rejoin that has waited a second, and lacks only records whose reads fail, asks its own shard once a second. Nothing is read otherwise.

The setting is the command on a timer, with less trust. Machines with a keeper measure each shard's silence by store calls, twice a second, and a shard that waits for a seed is not silent. So the silence is measured once, and both waits end together.

## Smaller choices

- **A warrant names the shards that it does without.** It lasts as long as the boot, and a route may rejoin much later, beside another silent shard of which the operator knew nothing.
- **It counts only once the named shard's read has failed.** Otherwise four quick answers would beat a shard that is back, with the only copy.
- **A log that a move has inherited needs the warrants of both its disks.** The old one may have restarted since. At first such a log was not covered at all, which [stopped routes](attack-on-moves.md).
  A record that is being rebuilt from an absent shard is done without under that shard's name.
- **The command takes no `--yes`.** `accept-loss` gives up data for certain, and this gives up none unless a disk has gone back. `--dry-run` describes it first.
- **It takes rounds.** While the shards wait for a seed, nobody can read a record or the list of routes. The first round judges the catalog alone, by what the shards say of their disks. So a route that cannot be helped is named only afterwards.
- **No new alert.** `MayflyCatalogNotServing` and `MayflyRoutesNotServing` already page for both cases. The end-to-end tests check the first one's metric.

## How long it takes

These are single runs of five machines as processes, on two cores of a busy VM, with store calls of 10 ms (80 at p99). All five were killed, and four started again. Each time ends when `/readyz` passed. With all five back, 500 routes took 3.3 s.

| routes | the dead machine | from the command | from the start, with a wait of 10 s |
|--:|---|--:|--:|
| 20 | refuses connections | 8.5 s | 14.1 s |
| 20 | answers nothing | 16.3 s | 24.6 s |
| 20 | the same, after the two changes below | 13.8 s | 21.0 s |
| 500 | likewise | 14.1 s | not run |
| 500 | two are dead, and refuse connections | 9.3 s | not run |

A shard that timed out in the last roll call is no longer waited for in the next, and the list of routes is not asked for while no shard serves. Those were measured only together.
Five of the command's seconds are given to a shard that may be starting. We did not trace the rest of the gap between the first row and the third.

**Test.** Eleven stories in `sim/blackout_test.go`, and thirteen guards. One seed in nine has a blackout, in which shards restart beside dead, full or cut-off ones, one disk may go back or be wiped, and warrants arrive late.
That act twice demanded too much. It left the catalog down while it waited for answers. And it expected the wait to suffice after a worker had found its own record behind, which rightly takes the command.
