# TU1. A second reboot fired a lease's timer early

**Found by** a model tester of [TR3's fix](tr3-another-scopes-lease-delayed-a-timer.md), which caused it. A machine was off across a lease's end, and then rebooted briefly. The timer fired 17 s before `Deadline`.

**Cause.** The first leap moved a lease and a date alike, so the note was not read, and the timer was queued again as a date.

**Fix.** The note is read whenever a leap moves the time.

**Test.** A case of `rsm.TestATimerFiresAtItsDeadline`.
