# U40. A route that is heard only on frozen machines stamps a hold too early

**Fixed where other machines can outvote them, and open otherwise.** It is what was left of [M10](m10-two-frozen-machines.md).

**Showed.** By reading, and then on five real machines, of which two ran the workers. All were stopped for 6 s, and a `time.Now` that leaves that time out hid it on those two. All 20 holds that came next were stamped about 6 s early.

**Cause.** A route that is heard on fewer machines than a quorum goes by its launcher's word. The launcher was frozen too, so its word seemed new until its next check, up to two seconds later.

**Fix.** A call on such a route [waits](../internal/node/word.go) for a word whose check began after it came. A launcher that is outvoted gives none, and ends its workers. So that the wait is short, launchers check ten times a second.
The word is dated by the start of its check, since the answers may be from before the freeze. No call waits for a word that is 600 ms old, or a stalled launcher would stop the route.

In the same run with the fix, and a further launcher that was started as the machines woke, none was stamped early, and all were answered within 2.1 s. Before the freeze, a write took 103 ms at the median, for 12 without the fix.

**Cost.** None on a lone machine, on Lambda, or for a route that is heard on a quorum of machines. On any other, each call waits for the next check: up to 100 ms, and 600 if the launcher has just stalled. That includes a route of one node on several
machines, and a cluster of three with one down. Calls share the wait, but a caller that sends one at a time gets ten a second. Each launcher calls each seed and keeper twenty times as often as it did. No format has changed.

**What is left, and cannot be fixed.** Take a cluster of three, whose first two machines have three workers, three shards and the gateway.

1. Those two are frozen for 30 s and hide it. Then comes a hold.
2. Nothing is frozen, and the third machine's clock leaps 30 s ahead. Then comes the hold.

Every clock and letter that the two can read is the same in both, and so it is if the third is dead in both. In the second, a quorum and its store are well and one clock is wrong, so the write must be served, and by the two clocks.
That stamp is 30 s early in the first. The same holds for five machines of which two are down.

**What is left, and was not tried.** A launcher that is stalled, is from before this fix, or needs over half a second for its check. To wait for it would stop a route whose own parts are all well.

**Test.** `sim.TestAFrozenMachineWithAllTheWorkersStampsNothingLate`, in which the test plays the launcher. For what is left, `node.TestALeaderThatHearsOnlyFrozenMachinesStampsNothingLate`, which is expected to fail.
