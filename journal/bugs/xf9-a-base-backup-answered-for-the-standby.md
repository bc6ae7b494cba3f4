# XF9. A base backup confirmed commits in the standby's place

A model tester ran `pg_basebackup` under `synchronous_standby_names = 'ANY 1 (*)'`, and cut the standby's link. A hold got 201, the promoted standby lacked it, and its seat was sold again.

**Cause.** The check of standbys assumed that `pg_basebackup` never reports what it has flushed. It does. The check also counted only those who were attached at one of a call's two looks, and anyone whom the setting lists can come, confirm and go in between.

**Fix.** Once a standby is noted, `*` is refused, and every listed name counts, attached or not. Commits must wait for all of them.
To drop only the exception would have left the second hole, and stopped the bookings during each backup.

**Cost.** `*`, and a list with spare names such as `'pg1, pg2'`, must be replaced by the standby's name. Patroni's strict mode sets `*` while it has no standby, so bookings now wait until it has named the one that returns, which takes up to `loop_wait`. That is by reading: Patroni was not run again.

**Tests.** `postgres.TestWhichArrangementsAreSafe`, one of whose cases had demanded the bug, and `TestAWildcardThatLetsAnyoneConfirmIsRefused`.
