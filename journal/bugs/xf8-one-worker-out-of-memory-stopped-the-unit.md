# XF8. One worker out of memory would stop its machine's whole unit

A model tester found this by reading systemd's manual, and `systemd-analyze` confirmed the policy.

**Cause.** The unit left `OOMPolicy` at `stop`.

**Fix.** It is now `continue`, which costs nothing: `up` replaces whatever dies. Workers' `oom_score_adj` is not raised, so the kernel still picks the largest process.

**Test.** `deploy.TestTheUnitOutlivesAWorkerThatRunsOutOfMemory` reads the unit. No unit was run.
