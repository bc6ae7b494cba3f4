# TU4. A timer for the present waited as long as the last outage

**Found by** a model tester, whose first command after a reboot set a timer for `Now()`.

**Cause.** That command's time is the leap's last millisecond, so it counted as leapt over.

**Fix.** Such a timer is queued for the next millisecond, unless a lease from before the leap ends just then.

**Test.** A case of `rsm.TestATimerFiresAtItsDeadline`.
