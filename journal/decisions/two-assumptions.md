# Two assumptions that no fix removes

## The problem

At `17bf798e` the manual listed 22 open bugs that lose data or give a wrong answer, each with an argument of its own for why it stayed. Several of those arguments were wrong:
K180, K181, XA6 and TC5 all had "proofs", and all had fixes. So we sorted them again. What has no fix comes down to two assumptions, and this file proves once that each is needed.

Both proofs have one form. They give two runs that every process which answers sees alike, down to each byte and each reading of a clock. A promise makes the first serve. A program does the same in both, so the second breaks a promise.
Random draws do not help: whatever the first does with some chance, the second does with the same chance, and the first must always serve.

## 1. Some machine that answers has kept the evidence of a write

Take a time T, and a write W that is acknowledged after it. K is the set of machines that hear anything from W's machines after T, those included. The others are off or cut off meanwhile.

- **Run A.** At T the machines of K lose power. Later they start again.
- **Run B.** They run on, and W sells a seat. They then lose power, and start again at the same moment as in A, with what they held at T.

The machines outside K see the same in both. Any of K may also stay silent in both, and then need not go back, as long as some promise still makes A serve.
Promise 5 does so where every machine is back. The manual does so without a machine that has no shard and is no seed, and trust does so without a shard. B then serves too, and sells the seat again.

| case | what T and K are | why A must serve |
|---|---|---|
| N1 | T is when snapshots of the disks were taken. Those of K that answer were reverted. | as above |
| J1, N6 | T is when those five machines were the seeds. Those that replaced them are silent, and in A never existed. | Promise 5, and promise 1 if one or two disks are empty. With fewer than five, only trust does. |
| N3, in part | T is just before W, and K's disks lied about their syncs. | promise 5 |
| N4, what is left | T is a snapshot of memory. In A, those of K that answer are paused from T until B resumes them. | Promise 5, if all answer. If some are silent, only where no process sees the pause. |
| K108 | K is the disks that went back, and the silent shards that the route is not to wait for. | the operator's order |
| K105 | T is before the first day, and K is every machine. | `init` founds a cluster on a new machine. |

**What the proof does not cover.** It says nothing where a machine that answers has kept a trace. Every such case is a bug that can be fixed, and [the rollback defence](../../docs/internals/rollbacks.md) is there for those.
Nor does it cover a machine that was well and connected, and was just not told. A design can tell all but two before each answer, at the price of waiting for them, and of stopping when more are down. It cannot tell more, since it must serve with two down.

**Clients are outside it.** A customer who holds W's answer has a trace. But nobody can ask the customers before selling, so their evidence could stop a route only after the harm, and only if they sent it. We left that out.

## 2. Most clocks are right

A process learns the time only from clocks, its own and those of whoever answers it.

**U40.** In run B most of a route's machines are frozen for 30 s at one moment, and their clocks hide that. In run A nothing is frozen, and the clocks of the rest leap 30 s ahead at that moment, or those machines are silent in both.
A minority of wrong clocks may neither stop writes nor move a stamp, so A must stamp a hold with what most clocks read. B's stamp is then 30 s early.

**K115.** In run A a backup is restored for the first time, on new machines whose clocks read T, which is after the backup's date. It must serve, and begins at some index.
In run B that happened a day ago, on machines that are gone, and the same backup is restored on other new machines whose clocks read T. So B gives out indexes that have been given, or lower ones.
The same holds if the index leapt for another reason after the backup. A note in the backup would be missing from any earlier copy of it, and a restore must work from one that it cannot write.
Where T is before the backup's date, one of the two clocks is wrong. The restore is then refused until the operator says which.

## What follows

The manual [states both assumptions](../../docs/promises.md#what-the-promises-assume). Each case keeps its test, which is expected to fail, and its place among the open bugs: a user who meets one has lost a booking, whatever the reason.

## The review

A model tester who had not written the proofs tried to break them, by reading them against the code and the promises. **Both assumptions are needed. But the proofs do not cover all that is filed under them.**

| filed under | what the proof misses | verdict |
|---|---|---|
| K115 | One machine's clock dated a restore, so one wrong clock of five was enough. | Fixed: [YA3](../bugs/ya3-one-clock-dated-a-restore.md). |
| N3 | The gateway that answered W may be well and within reach. It has a trace, and is not asked: other gateways' calls are served until its next call or reminder. [The earlier argument](../bugs/a24-only-others-know.md) covers only one that is paused. | [Its machine is now told](../bugs/n3-the-last-second.md) of each mark, on up to twelve machines. Above that it hears within 0.2 s. |
| N3 | An answer waits for two machines to save its step. In N3's own test a bystander runs on, and has just not been told. | Can be narrowed, by waiting for more. On five machines the case stays in which two were cut off. |
| N1, J1 | A machine that the old list lacks is well, but calls after the seeds have stopped listening. | The runs are alike until it calls, so no wait closes this. How long to wait is a choice. |
| N1 | A machine that comes late with no landmark has a trace, and is overruled. | The harm is done by then. That it stays unseen takes [another pair of runs](../bugs/n1-all-who-knew-went-back.md), with a copy of the cluster. |
| J1 | Its test has three old seeds, which need not serve, and do not. It shows only that they start their servers. | The sale takes all five, which is N6's test, or trust. |
| K108 | Only the order makes A serve. With six witnesses and four saves, the setting could keep that order and bear two disks that go back. | Holds on five machines, and for the command. |
| U40 | Two frozen machines, one that is right and two that are silent. The runs differ from a quiet one, and the run in which one clock leaps beside two dead machines need not serve. | [Fixed by refusing](../bugs/u40-only-frozen-machines-are-heard.md#a-frozen-minority-stamps-nothing), which widens U7. |

The first text was also wrong in these ways, which are mended above:

- It had promise 5 make A serve while a minority is silent. It does not, and after a power cut a route waits for a silent shard.
- It said that a machine which ran on tells N4's runs apart. That machine sees the same gap in both. One resumed machine can be caught only because a paused one need not serve beside silent ones. Three that are resumed beside two that were cut off cannot be.
- For U40 it froze every machine that is heard, which proves only that some clock must be right. And it drew the line at a minority of those that answer.
- It took a clock before the backup's date to be wrong, where the backup's may have been.
