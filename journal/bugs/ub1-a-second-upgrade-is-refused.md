# UB1. After the way back, a second upgrade serves nothing

**Found by** a model tester, on real processes. Each shard said that another copy of the cluster had used it.

**Cause.** A restore by `cb00b65` on a database keeps the cluster's ID, and knows no landmark. So that still has the first upgrade's runs.

**Open.** No fix was built. To trust a folder that an older release has run last, or whose count is higher, would also trust a volume that was reverted by mistake. That would turn a refusal into lost bookings.

**Test.** `progress.TestAnUpgradeIsRepeatedAfterTheWayBack`, expected to fail.
