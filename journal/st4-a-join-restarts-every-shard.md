# ST4. On PostgreSQL, a join restarts every shard of the server

**Found by** a model tester, on real processes. With `failover=accept-loss` or `minority`, and one machine dead, the catalog and the route then stayed down. With the default, writes paused for about a second.

**Cause.** A shard's URL carries its share of the server's connections, and the supervisor restarts a child whose input has changed. Under those two settings each start draws a new boot, which makes L3 out of a healthy majority.

**Not yet fixed.** `e2e.TestAJoinRestartsNoShardOnPostgreSQL`, expected to fail. It shows the restart.

**Test.** A running shard could be told its new share over its control port. Keeping the old shares would lock the new shards out.
