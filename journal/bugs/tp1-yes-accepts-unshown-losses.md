# TP1. `accept-loss --all --yes` accepts losses that were never shown

**Found by** a model tester, on real processes.

**Cause.** The check was off while no shown loss was waiting, as after one had been accepted, or after a dry run that found none.

**Fix.** It is on from a machine's first dry run.

**Cost.** A later loss takes a dry run or a second `--yes` there. A restart of `up` still forgets, as the manual says, so the tester's `STORY=none`, which has one, is accepted.

**Tests.** `admin.TestNoUnshownLossIsAcceptedAfterAShownOne`, `admin.TestNoLossIsAcceptedAfterADryRunThatFoundNone`.
