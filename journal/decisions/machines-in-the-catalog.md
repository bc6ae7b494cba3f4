# The catalog holds the machines

## The problem

Each machine's cluster file gave the membership, and its order numbered the shards. So a new machine meant a new file on every machine, and a restart of every keeper. Workers never heard of it.
No machine with a shard could leave, and the seeds were the first five for ever. A dead machine [slowed every write](../../docs/limitations.md#load-and-scale), and a dead seed held up every restart, until someone replaced it.

[Cluster identity](../../docs/internals/identity.md#the-list-of-machines) has what was built. The losers below fell to cases that were worked out on paper, and none was built.

## Options

| question | option | verdict |
|---|---|---|
| How does the catalog hold the list? | A command for each change | What a logged command does can never change, and the rules for stand-ins changed twice in the first hour. |
| | One value, replaced on condition of its revision | Taken. The machine knows only the revision and the shards that are closed. Deflated, 5,000 machines fit in one command. |
| Who numbers a shard? | The file's order | Two files can differ, which took a vote of the seeds and 240 lines of checks. |
| | A counter in the list | Taken. Every kind of server has one, so none is renamed and restarted when another leaves. |
| What does a file mean after the first day? | Nothing | The simplest. But a cluster that has moved to other addresses, or from outside NATS to its own, cannot start its catalog to be told so. |
| | The wanted state | An old file would undo every join and drain. |
| | Its own changes | Taken. A file is compared with itself as it was. The edits count at once on that machine, and go to the catalog when it serves. |
| How do the machines hear? | Each reads the catalog | A thousand readers, each connected to every mailbox server. |
| | The seeds read it, and name their list in the answers that they give anyway | Taken. It adds no call while nothing changes, but for two reads a second by each seed, and one question. |
| | The seeds push it | A copy of the cluster has the same ID and secret, and could push its list into the original. |
| How do workers hear? | They are replaced | Each join would cost every route a round of handovers. |
| | A letter to their lane, which is repeated | Taken. It touches neither the worker's core nor the keeper's. |
| What is a dead machine that returns? | A new one, with new numbers | Its old records would be beyond anyone's reach. But its disk is mounted under the old number, and someone would have to delete it. |
| | The same one | Taken. A moved record never counts again anyway. Only a drain is for good. |
| When is a machine dead? | Once its records are rebuilt | Too late. With mailbox servers on two machines, the second may die just after that, before the first has a stand-in. |
| | After `--move-after` | Taken. Its shards keep their addresses, and a seed is still waited for until the catalog has left it. |

A list of mailbox servers could change by only two in a worker's lifetime, and `up` refused more. A post now keeps its hand in the former list for 20 s, so that rule and its two wrappers are gone.

## Seeds that come back

Three replaced seeds that return from old snapshots are a majority of the seeds that they remember. They now ask every machine of their list before they draw an instance, and one newer list retires them.
If they reach nobody, they start, and their shards wait for the other two seeds. They also go on asking.

That leaves [J1](../../docs/limitations.md#lost-data-and-wrong-answers): enough of them return, and every other machine of their time is gone or out of reach. The present seeds could call them.
But the old ones cannot tell that call from one of a hand-made copy, which would then have a way to stop the original's machines. We chose to keep copies out.

Such seeds could raise their own revision past the cluster's, for instance by marking everyone dead. So lists are ordered by the catalog's placement first.

## Measured

`scripts/seeds.sh` runs ten machines on one host, of which five have joined, and kills the first five in turn. `--move-after` is 5 s. Each row is one run.

| load | the seeds are | longest silence before the cut | across the power cut | wrong answers |
|---|---|--:|--:|--:|
| 800 writes/s, 20 routes, three shared cores | killed | 1.8 s | 2.6 s | 0 |
| 500 writes/s, the same; the generator fell behind | stopped | 1.5 s | 9.6 s | 0 |

A machine was ready 0.2 to 0.8 s after `up --join` began. A seed was healed 13 to 22 s after its death. Twenty-one machines that joined at once were all up in 3 s.

At 10,000 writes a second on 32 cores, with 200 routes of which two had 200 MB, four stopped seeds were healed in 27 to 38 s each. We had given the run too little time for the fifth, so it has no power cut and no verdict on its answers.

1,000 machines were ready in 41.5 s, where they had taken 10 to 18, and idled on 5.2 cores, for 3.6. That is one run, in which the VM's host took about ten cores away. Write p99 was 48 ms.
Two new tickers woke every machine each second, and are gone since. 150 machines' `up`s then idled on 0.52 cores, and on 0.53 before the list. Their start was too noisy to compare. On quiet hosts, [the 1,000 were since ready in 11 to 12 s](../measurements/figures-up-to-0.3.0.md#more-machines).
A machine spends some 10 ms on drawing a list of 1,000, which does not explain the start.

## What failed

- **A restart waited six seconds for the machine in `--join`,** once that was silent. Killed processes refuse connections, so only the run with stopped ones showed it. A machine that has joined now gives it a second, or 0.2 s if it is listed as dead.
- **Three runs with stopped seeds had gaps of 10 s and more, and two never healed the fifth.** We blamed the mail. In those two, workers' reports had lost a field, so the keeper replaced every moved node's worker without end. That was mended in `42d8eb56`. The first run's cause was not traced, and it has not come again.
- **A restore in place forgot the machines that had joined,** if the seeds had lost their folders, which is just when it is needed. The founder now takes the newest list that any machine has of its origin.
- **A restored catalog was founded on shards 0 to 4,** which may all be gone. It is now founded in the placement that the list gives, as if it had moved there.
- **A restored cluster's founding polled for ten seconds for a shard that was gone.** That showed when five copies of the tests on real processes shared three cores with other work, and four of fifteen timed out in the same starved minute. After the mend, three copies passed.
- **Only seeds stood in at first.** So the fourth of five seeds could not be drained while the others drained, nor a machine that held the whole catalog.
- **This was meant to shrink `up`.** The checks of files and mail are gone, but the first four commits added about 3,800 lines outside tests, and removed 1,000.
