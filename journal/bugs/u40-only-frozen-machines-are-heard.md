# U40. A route that is heard only on frozen machines stamps a hold too early

**No such hold is [cut short](#the-hold-lasts-its-time) any more. The stamp is right where other machines can outvote them, by a launcher's verdict or [by their shards](#the-shards-outvote-them). Otherwise it cannot be fixed.** It is what was left of [M10](m10-two-frozen-machines.md).

**Showed.** By reading, and then on five real machines, of which two ran the workers. All were stopped for 6 s, and a `time.Now` that leaves that time out hid it on those two. All 20 holds that came next were stamped about 6 s early.

**Found by** reading. The reader is not recorded.

**Cause.** A route that is heard on fewer machines than a quorum goes by its launcher's word. The launcher was frozen too, so its word seemed new until its next check, up to two seconds later.

**Fix.** A call on such a route [waits](../../internal/node/verdict.go) for a word whose check began after it came. A launcher that is outvoted gives none, and ends its workers. So that the wait is short, launchers check ten times a second.
The word is dated by the start of its check, since the answers may be from before the freeze. On two machines no call waits for a word that is 600 ms old, or a stalled launcher would stop the route.

In the same run with the fix, and a further launcher that was started as the machines woke, none was stamped early, and all were answered within 2.1 s. Before the freeze, a write took 103 ms at the median, for 12 without the fix.

**Cost.** None on a lone machine, on Lambda, or for a route that is heard on a quorum of machines. On any other, each call waits for the next check: up to 100 ms, and more if the launcher is late (see below). That includes a route of one node on several
machines, and a cluster of three with one down. Calls share the wait, but a caller that sends one at a time gets ten a second. Each launcher calls each seed and keeper twenty times as often as it did. No format has changed.

**A launcher that is stalled, slow or older.** At first no call waited for a word that was 600 ms old, so such a launcher let the freeze through. In the simulator each of the three had a hold stamped 29 s early. Two things have changed:

- A leader that hears only its own machine waits for a new word however late that is. Once a call has waited 2.5 s its node leaves. A launcher whose word is that old does not take it back, so it is replaced on another machine.
- One witness that hung made every verdict against a clock take a second. The check now [ends](../../internal/daemon/timecheck/timecheck.go) as soon as the rest could not change it.

That costs availability, for a route of one node on several machines, and any other whose workers share one. On ten real machines with a route of one node, one run of each:

| what was paused | a write before | now |
|---|---|---|
| the `up` of the worker's machine, or its launcher | not measured; by the rule, at once for 10 s, and then the node left | the first took 3.4 s, and the rest 0.1 |
| the `up` of four seeds of five, so that each check takes a second | 23 to 55 ms | 1.2 to 1.7 s each |
| the `up` of every launcher ([A38](a38-three-ups-that-hang.md)) | served for 10 s | not served |

Under a launcher of `552bef5` each such call waits about two seconds, as an independent tester measured, and a pause of that machine's `up` stops the route for 10 to 13 s, since the older launcher takes the route back. So replace the servers first. The freeze itself was not staged on real processes again.

**What is left, and cannot be fixed.** Take a cluster of three, whose first two machines have three workers, three shards and the gateway.

1. Those two are frozen for 30 s and hide it. Then comes a hold.
2. Nothing is frozen, and the third machine's clock leaps 30 s ahead. Then comes the hold.

Every clock and letter that the two can read is the same in both, and so it is if the third is dead in both. In the second, a quorum and its store are well and one clock is wrong, so the write must be served, and by the two clocks.
That stamp is 30 s early in the first. The same holds for five machines of which two are down.

**What is left on two machines, where the fix failed.** The leader's launcher is stalled, checks only every two seconds, or needs over half a second. We built the same wait and departure for them. In the simulator, with one launcher stalled and nothing frozen,
leader after leader on its machine waited and left, and in one placement of five a write took 11.8 s, for 0.6 without it. So a common fault broke the five seconds, and we took it back.

**What is left with an older launcher.** One of `52f117e` has no word, and a worker reads under it just what it does on a lone machine, which must serve. One of `552bef5` dates its word by the end of its check, so a freeze during a check is missed.
A worker cannot tell that word from a right one. Finish the upgrade.

**Test.** `sim.TestAFrozenMachineWithAllTheWorkersStampsNothingLate`, and `TestAFrozenMachineWithALateLauncherStampsNothingLate`, in which the test plays the launcher, and `timecheck.TestAHungWitnessDelaysNoVerdictAgainstAClock`. For what is left, `node.TestALeaderThatHearsOnlyFrozenMachinesStampsNothingLate`, which is expected to fail.

## The hold lasts its time

The pair of runs above shows that the stamp cannot be right in both. But the harm comes later, when the right time arrives and ends the hold. There the two runs do differ: the group's time moves further than the monotonic clock of the machine that stamped.

**Fix.** Each entry whose time too few machines have told has an anchor that is [marked as doubted](../../internal/node/doubt.go). From there on only that machine's monotonic clock confirms that time has passed, and the rest is a [leap](../decisions/clock-leaps.md), which puts off every pending deadline.

| option | |
|---|---|
| Only a leader on the anchor's machine can confirm | On three machines with one down, every failover of over 1.8 s and every sleep would lengthen holds. Not built. |
| A follower notes when it received the anchor | No new bytes, but it fails when all workers are replaced, or sleep. Not built. |
| **Each frame shows its sender's boot and uptime** | Chosen. Any worker on the anchor's machine confirms for any leader. |

Two mistakes were found while writing it. A peer may carry a reading on by its own clock only if the reading is later than the anchor, or the freeze may lie between them. So every doubted entry has an anchor, and not only the first.
And a third machine's answer from before the freeze may arrive between a call's round and its stamp, so only answers that were asked for after the call count.

**What is left.** `at` and `expires_at` are early. Three machines that hide the same freeze confirm each other, as do two for a route of three nodes and one for a route of one, unless a launcher finds it out.
A model tester proposed to anchor whenever a deadline is pending. Three machines that are suspended and wake with the right time would then lengthen a hold, although all three confirm the leap, and such a hold is promised to have expired. We did not build it.

**Cost.** About 13 bytes in each frame, and 20 in each doubted entry. A route in doubt whose next leader has not heard from the last one's machine puts its holds off by the gap, if that is over 1.8 s. Seeds 24 and 53 did so, by 2.5 and 2.9 s.
The simulator's oracle now allows just that leap: after a doubted anchor, and under another boot. No process can tell that gap from a freeze.
At first a route that left a machine for want of its launcher's word put its holds off by the whole wait, 3.6 s, and we loosened `sim.TestOneMachineWithAStalledLauncherExpiresNoHold`. A model tester objected. The leader now logs its monotonic clock during that wait, and the test is as it was.

**Tests.** `sim.TestAHoldThatFrozenMachinesStampedLastsItsTime`, `sim.TestAHoldFromTwoMachinesEndsOnTime`, and two in `node/doubt_test.go`.

## The shards outvote them

That left two frozen machines of five with a stalled launcher, though three right clocks had the route's shards. The leader now [asks those](../decisions/shard-clocks.md).

**What is left.** Most of the machines that answer are frozen, or too few others answer within 300 ms to make a majority of the route's size. `node.TestALeaderThatHearsOnlyFrozenMachinesStampsNothingLate` is still expected to fail.

**Tests.** `sim.TestTheShardsOutvoteTwoFrozenMachines`, and `e2e.TestTheShardsOutvoteTheFrozenMachinesOfAllWorkers` on real processes.
`sim.TestAHoldThatFrozenMachinesStampedLastsItsTime` and `sim.TestAHoldFromTwoMachinesEndsOnTime` now put the shards on their two machines too, since they are about a stamp that is in doubt. Their checks are as they were.

## A frozen minority stamps nothing

[The review of the proofs](../decisions/two-assumptions.md#the-review) found a case that they miss: two frozen machines, one that is right, and two that are silent. The shards tied, and the workers' clocks had to do. So it was if the third only answered late.

**Fix.** Such a leader stamps only once a majority of the route's shards have shown, since the call came, that its time is not behind, or every shard has answered. It counts shards and not machines, so a cluster of three goes on with one down or wrong. A write needs that many shards anyway.

| option | |
|---|---|
| Refuse only when a shard that answers is ahead | Built first. A right shard that was half a second late still let the stamp be 30 s early. |
| Refuse on any tie | One shard whose clock is behind would stop the route, though that is no sign of a freeze. |
| **A majority of shards must bear the time out** | Chosen. |

**Cost.** It widens [U7](u7-tie-of-clocks.md): with two machines of five down and a third's clock ahead, writes went on by the other two, and now wait. No process can tell that run from the freeze.
A read on such a route also waits for a majority of shards.

**What is left** takes frozen machines with a majority of the route's shards, which [the second proof](../decisions/two-assumptions.md#2-most-clocks-are-right) covers. Or every shard answers, and fewer than three machines are right. One machine's stamp then rests on its launcher's verdict, and two tie with the others or outnumber them.

**Tests.** `sim.TestTwoFrozenMachinesStampNothingLateBesideTwoThatAreSilent`, with a guard. In `node.TestWhatTheShardsClocksDoToTheTime`, three cases that demanded a stamp now demand none, the fourth has every shard answer, and three are new.
The simulator lost each question to a shard that stuttered, for good, where it only holds a call up. Seed 194 with stalled mailboxes then never heard the time, and asking again every 80 ms did not help. Such a question is now answered late, as a real shard's is.
Two guards name other tests now. A call that did not ask the shards would wait for the next tick's answers, and be late instead of wrong. And a route whose shards ended no doubt would stay awake, which hides that from TZ1's story.
