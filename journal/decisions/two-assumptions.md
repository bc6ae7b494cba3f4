# Two assumptions that no fix removes

## The problem

At `17bf798e` the manual listed 22 open bugs that lose data or give a wrong answer, each with an argument of its own for why it stayed. Several of those arguments were wrong:
K180, K181, XA6 and TC5 all had "proofs", and all had fixes. So we sorted them again. What has no fix comes down to two assumptions, and this file proves once that each is needed.

Both proofs have one form. They give two runs that every process which answers sees alike, down to each byte and each reading of a clock. A promise makes the first serve. A program does the same in both, so the second breaks a promise.
Random draws do not help: whatever the first does with some chance, the second does with the same chance, and the first must always serve.

## 1. Some machine that answers has kept the evidence of a write

Take a time T, a write W that is acknowledged after it, and the set K of machines that keep any trace of W: a record, a step, a landmark or a process's memory.

- **Run A.** At T the machines of K lose power. Later they start again.
- **Run B.** The cluster runs on, and W sells a seat. The machines of K then lose power, and start again with what they held at T.

In both, the machines outside K hold nothing that depends on W. They may have run between T and the cut in run B, so let them keep only what they had at T as well, or be silent in both runs, as a minority may be.
No disk is damaged in A and its faults have stopped, so promise 5 has it serve. B then serves too, and sells the seat again.

| case | what T and K are |
|---|---|
| N1 | T is when snapshots of the disks were taken. K is the machines that were reverted. |
| J1, N6 | T is when those machines were the seeds. Those that replaced them are silent, and in A never existed. |
| N3 | T is just before W, and K's disks lied about their syncs. |
| N4, what is left | T is a snapshot of memory. In A, every machine of K is paused at T and goes on, with clocks that hide the pause. Some machine that answers and has run on would tell the runs apart, so that part had a fix. |
| K108, what is left | The only machines that kept W's trace are those that an operator has ordered the route not to wait for. In A they hold nothing new, and the order makes it serve. |

**What the proof does not cover.** It says nothing where a machine that answers has kept a trace. Every such case is a bug that can be fixed, and [the rollback defence](../../docs/internals/rollbacks.md) is there for those.
Nor does it say how large K must be. A design can make it larger, at the price of waiting for more machines at each write, and of stopping when more are down.

**Clients are outside it.** A customer who holds W's answer has a trace. But nobody can ask the customers before selling, so their evidence could stop a route only after the harm, and only if they sent it. We left that out.

## 2. Most clocks are right

A process learns the time only from clocks, its own and those of whoever answers it.

**U40, what is left.** In run A nothing happens. In run B every machine that the route hears is frozen for 30 s at one moment, and its clocks hide that. No process sees a difference, and A must stamp a hold with what the clocks read.
So B's stamp is 30 s early. Where only a minority of the machines that answer were frozen, the runs differ, and that part had a fix.

**K115.** In run A a backup is restored for the first time, on new machines whose clocks read T, which is after the backup's date. It must serve, and begins at some index.
In run B that happened a day ago, on machines that are gone, and the same backup is restored on other new machines whose clocks read T. So B gives out indexes that have been given, or lower ones.
A note in the backup would be missing from any earlier copy of it, and a restore must work from one that it cannot write. Where T is before the backup's date, the clock is shown to be wrong, and the restore is refused.

## What follows

The manual [states both assumptions](../../docs/promises.md#what-the-promises-assume). Each case keeps its test, which is expected to fail, and its place among the open bugs: a user who meets one has lost a booking, whatever the reason.
