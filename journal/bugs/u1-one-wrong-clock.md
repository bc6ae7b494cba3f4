# U1. One machine's wrong clock expired every hold of a route, and its seats were sold again

**Showed.** On real processes, with one machine a year ahead: when it was the first launcher back after a power cut (162 seats
given twice), in a rolling restart (75), and beside one machine that was down (115).

**Found by** the first search of `52f117e`.

**Cause.** A leader counted nodes, and took each for a clock of its own. A keeper puts several of a route's workers on one machine
whenever others are down or avoided. The simulator could not see it, since its clocks belonged to node numbers.

**Fix.** It has three parts.

- A peer's letter names its machine, in the upper half of a field that older programs drop. A quorum of clocks must be a quorum of
  nodes *and* be on that many machines, or on all that are heard. So two names with one hash are no less safe than before.
  Nodes on the leader's own machine answer first, so it waits 300 ms for any that may be elsewhere.
- Nothing within a route can check a machine that has all its workers. So a launcher has its `up` compare the clock with the seeds' and
  keepers', and runs no worker until there is a verdict, or while most of them contradict it.
- A leader whose only clock has leapt waits 2.2 s, in which the launcher finds out.

A first form let the gateways veto a single machine. That misses a gateway on the same machine, and an idle route that trims its log, and
one library client with a wrong clock could stop a route. A second let a launcher begin while nobody had answered it, and lost 180
holds in the power cut's case.

**Cost.** A machine that is over 1.5 s from most of the seeds runs no worker, so the seeds' clocks now matter even if they run only shards.
A route on two machines, or on three of which one is wrong, may take no write until that launcher has given up its workers. Each launcher makes
a call to each seed and keeper every two seconds (ten times a second since [U40](u40-only-frozen-machines-are-heard.md)). A leader from before this change has the bug until it is replaced. On Lambda each node counts as before.

**Test.** The simulator's clocks belong to machines, which workers and a gateway share in four seeds of seven. The stories "three nodes share a wrong clock",
"two nodes and a gateway share a wrong clock" and "the only clock leaps"; `timecheck.TestOnlyMostOfTheClocksOutvoteOne`;
`launcher.TestAMachineWhoseClockIsOutvotedRunsNoWorker` and `TestNoWorkerRunsBeforeTheClockIsChecked`. Each rule has a guard. The simulator has no
launcher's check, so its seeds excuse a route whose leader has heard only wrong clocks. `sim.TestSeedsWithAClockForEachNode` runs them as they were before, with no excuse.
