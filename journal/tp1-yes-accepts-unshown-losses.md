# TP1. `accept-loss --all --yes` accepts losses that were never shown

**Found by** a model tester, on real processes.

**Cause.** The check is off while no shown loss is waiting, as after one has been accepted.

**Still open.** No fix has been tried.

**Test.** `admin.TestNoUnshownLossIsAcceptedAfterAShownOne`, expected to fail.
