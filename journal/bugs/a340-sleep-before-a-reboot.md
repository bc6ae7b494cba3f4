# A340. The time that a route slept before a lone machine's reboot did not count

**Showed.** In the simulator, a customer's name outlived `--log-retention` by the length of the sleep. A route that nobody called would never have been trimmed, if reboots came more often than that.

**Cause.** After a reboot only the log's [last anchor](../decisions/clock-leaps.md) showed how long the machine had run, and a sleeper logs none.

| option | |
|---|---|
| Believe the wall clock for history | A clock that is a year ahead then trims every log, which is [N5](n5-only-clock.md) again. |
| Wake each sleeper for an anchor every ten minutes | That is 170 elections a second at 100,000 routes. |
| Wake it whenever the uptime has doubled | Ten wakes a week, but all in crowds, and half the time is still lost. |
| **Have `up` note its boot's monotonic clock every 5 s** | Chosen. It is one small write for all routes. |

Only the last was built.

**Fix.** `up` tells its workers how far the last 16 boots had come. A leader whose anchor is of one of those counts the time up to that note as confirmed, but never beyond the wall clock. It logs the rest as a leap, so replay does not depend on the file.
A note is a reading that was really taken, so it ends no hold early. Without it, as after a restore, the sleep is lost once. The wait for its turn to be woken after the reboot counts as part of the outage.

On real processes, a hold of 40 s slept for 30 s before an outage of 12 s and a new boot ID. It then lasted 14 s more, and 40 s with the note removed.

**Tests.** `sim.TestASleeperOnALoneMachineAgesUntilAReboot`, `sim.TestASleepersHoldKeepsTheRestOfItsTimeAcrossAReboot`, `cluster.TestUptimeIsNotedAfterThatOfEarlierBoots`.
