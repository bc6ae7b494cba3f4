# A16. With A2's fix, a shard on a slow store lost its lease

**Showed.** A proxy added 0.6 s to each round trip to PostgreSQL, and all five leases lapsed within 20 s. At 1.2 s they lapsed again and again. A shard that refills fared worse, by reading and then in a test.

**Found by:** not recorded.

**Cause.** The store's limiter refused the count with every other call that had a deadline, and the lease waited for the count. One loop also counted and looked for records that had refilled,
and then rested ten times as long as the look had taken. So a look of half a second outlasted the lease.

**Fix.** The count waits its turn. While it is slow, the shard repeats its last count to the witnesses, for at most 15 s after one was stored. The looks run beside the count.
No lease then lapsed in a minute at 0.6 and 1.2 s. Nor had one in 30 s beside 40 busy programs on four cores, with `up` at a lower priority.

**Cost.** On a store that slow, up to 20 s of work may be unwitnessed, in place of five.

**Test.** In `progress`: `TestACountWaitsItsTurnAtAnOverloadedStore`, `TestAShardKeepsItsLeaseForAWhileThoughItsCountIsSlow` and `TestAShardThatRefillsKeepsItsLeaseOnASlowStore`.
