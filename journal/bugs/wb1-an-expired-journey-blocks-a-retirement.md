# WB1. On low disks, an expired journey blocks a retirement

**Found by** [a model tester](../measurements/backups-and-low-disks-independent-check.md). It is open.

**Cause.** A plain hold expires by the time alone. A journey's legs stay held until its home's timer has fired and told them, since only the home knows whether it was sold. Past [the mark](../decisions/full-disks.md), no timer fires and no message is taken.

**Not built.**

| option | why not |
|---|---|
| Fire timers on low disks | That is [TW1](tw1-full-shards-ended-a-stream-in-use.md): a lease would end whose holder cannot renew it. |
| Let `retire` drop a leg that is past its time | Its home may have sold it. |
| Let a machine say that a timer or a message only ends what is under way | This would do. It needs a new call in the library, and a new version of the ledger. |

**Test.** `sim.TestASailingWhoseJourneyHasExpiredIsRetiredOnLowDisks` is expected to fail.
