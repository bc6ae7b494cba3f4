# F10. The simulator's tests together outran Go's limit on a package

**Showed.** CI failed at `0a166e2` with `panic: test timed out after 10m0s` in `internal/verify/sim`. No test had failed or hung: the one that was running had begun nine seconds before, and the parallel ones were still waiting for their turn.

**Found by** CI.

**Cause.** Every fix adds stories, and most run one after another. Under the race detector they took 7 min 42 s on an idle machine, and over ten minutes on a slower one. Go's limit is on their sum, in real time.

**Fix.** The limit on a package is an hour on every machine, as it was on small ones. The simulator's own limits are in simulated time, and no test's limits, workload or seeds have changed.

**Cost.** A test that hangs, and has no limit of its own, is ended after an hour and not after ten minutes.

**Test.** `.ci/run`.
