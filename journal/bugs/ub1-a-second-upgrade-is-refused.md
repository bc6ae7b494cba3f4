# UB1. After the way back, a second upgrade serves nothing

**Found by** a model tester, on real processes. Each shard said that another copy of the cluster had used it.

**Cause.** A restore by `cb00b65` on a database keeps the cluster's ID, and knows no landmark. So that still has the first upgrade's runs.

**First verdict.** To trust a folder that an older release has run last, or whose count is higher, would also trust a volume that was reverted by mistake. That would turn a refusal into lost bookings.

**Fix.** The way back does leave a trace that no revert has: the old `restore` dates the folder's card. If a card of format 3 is dated after the landmark last saw the cluster run, and after the restore that the landmark knows of, the landmark's copies are dropped.
A landmark of 0.3.0 knows of no restore, so only the clock speaks there.

A folder that is copied back by hand is still refused. It is a reverted volume in every byte, and the manual offers no such way back.

**Test.** `witness.TestAnUpgradeIsRepeatedAfterTheWayBack`, with a guard.
