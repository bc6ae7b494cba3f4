# S15. A slow PostgreSQL stops routes, though it answers within 1.5 s

**Showed.** With 1.2 s added to each answer, two routes had gaps of up to 20 s, and once of over 40 s. With 1.4 s they decided nothing. The code from before these fixes had gaps of over 20 s too, and decided as little at 1.4 s. They were back within two seconds of the server's speed.

**Cause.** A shard has 12 connections besides the one that its count takes, and those then carry ten calls a second. Two routes, the catalog and the keeper asked for fifteen, and for more once calls were refused.
A call may also wait 250 ms for a connection, so one of 1.4 s that has waited ends after its caller has gone.

**Fix.** **None: it is open.** With `pool_max_conns=16` the same routes made 29 holds in 20 s at 1.2 s a call, and still none at 1.4 s. But five shards would then take 80 of the server's usual 100 connections,
and a few more routes would use those up too. A fix must send many calls on one connection without waiting for each. We have not tried that.

**Cost.** None.

**Test.** `sim.TestASlowDatabaseStillElects`, which is expected to fail.
