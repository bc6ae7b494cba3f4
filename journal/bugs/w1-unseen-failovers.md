# W1. A PostgreSQL failover that lacked under a second lost holds in silence

**Showed.** In three ways, each losing 4 to 36 holds: a lagging copy was promoted under the standby's name; a `failover=minority` server had three shards under two addresses; and one had two records
of routes that were made with three nodes.

**Found by** the first search of `52f117e`.

**Cause.** Afterwards, that of [A4](a4-worker-forgot-its-record.md). Beforehand, `checkMinorities` told servers apart by their URLs, and looked only at today's `--replicas`.

**Fix.** With the fixes for A4 and [A23](a23-too-few-workers-to-stop-a-route.md), the workers write again what the first lacks, or stop its routes, and `up` now refuses the other two. It asks each server for its system identifier and the time of its start, since servers from one image share the first.
And it reads the copy of the catalog in the minority's own database, and checks the placement of each route.

**Cost.** Where a URL has `failover=minority`, a start makes one more connection to each server, and waits up to 2 s for one that is silent. That one is then known by its address alone.
A failover that takes the workers with it is still not noticed: see [N3](n3-the-last-second.md).

**Test.** `e2e.TestAMinorityUnderTwoAddressesIsRefused`, `TestAMinorityOfAnOlderAndSmallerRouteIsRefused`, and A4's story.
