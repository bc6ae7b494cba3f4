# Y3. On a slow store, `accept-loss` for many routes runs out of time, and accepts nothing

**Open.** It came with the fixes for [V10](v10-an-acceptance-threw-memos-away.md) and [V21](v21-too-many-logs-at-once.md).

**Showed.** By reading, and then in a test with stores in memory whose reads take a second. Three disks were lost. The inspection of 50 routes ended within the admin port's minute, and that of 500 did not.
So the runbook's `accept-loss --all` does not work as written there. To repeat it does not help, since nothing is accepted until every route has been inspected.

**Cause.** A stopped route's records are read whole, [eight of a shard at a time](../internal/node/provision/gate.go), however short they are. The second pass of [V30](v30-too-many-newest-values-at-once.md) waits at the same gate.

**Left to try.** The gate could count bytes, and not records, with a first read that asks for little. Or the command could list and accept a few dozen routes a call. Neither is built.

**Test.** `provision.TestTheLossOfManyRoutesIsInspectedOnASlowStore` is expected to fail.
