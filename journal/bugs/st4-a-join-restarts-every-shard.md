# ST4. On PostgreSQL, a join restarts every shard of the server

**Found by** a model tester, on real processes. With `failover=accept-loss` or `minority`, and one machine dead, the catalog and the route then stayed down. With the default, writes paused for about a second.

**Cause.** A shard's URL carries its share of the server's connections, and the supervisor restarts a child whose input has changed. Under those two settings each start draws a new boot, which makes L3 out of a healthy majority.

**Fix.** The share is no longer in a shard's input. The shard follows its `up`'s list of servers, as a keeper does, and shrinks its pool when more shards come.

**Cost.** The shard makes its connections again within a second of a join. Until then a server that is full may refuse the newcomer.

**Test.** `e2e.TestAJoinRestartsNoShardOnPostgreSQL`, `postgres.TestARunningShardLeavesConnectionsToThoseThatJoin`.
