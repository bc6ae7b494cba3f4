# Knowing that a route is dead, and why

`/healthz` asked each route's leader whether it served, and made one test write, to the catalog. But a leader with nothing to write keeps its
followers and its heartbeats when three of its five shards are dead. Unless those were the catalog's too, all looked well. And when a route
was known to be down, the reason was in a worker's log, or nowhere.

None of the options below was measured: they differ in what they can see.

| option | why not |
|---|---|
| A test read of every route for each check | 2,000 calls for a request that needs no token, and it would keep idle routes from ever sleeping. |
| Asking each shard's control port | It answers while the database behind it is down, or while a worker cannot reach it. |
| Counting the gateways' timeouts | An idle route has none, and they give no reason. |
| **Nodes report what they see** | Chosen. Every node already writes to its shard about once a second, so it costs no call. |

A node says that its shard is silent, that its record is suspect, or anything else in a sentence of its own. If leader after leader
answers no calls, they say so, whatever the cause. The keeper adds what only it knows, such as workers that die at once, and counts
a route as serving only if its leader has no trouble and a majority can store a vote. Causes are few, so they label metrics; the sentences are
made at the admin port, and only callers with its token see them.

The price is a lag: up to 3 s for a dead shard, and 4 s for a leader that has stopped answering. I had guessed 2 s for the first, until a
test in the simulator showed that a node skips its poll in the tick after a write.

## Old news

After a minute with NATS down, `mayfly status` and the metric that pages still said that every route served. A keeper that does not hear its own
mail gives up no worker, rightly, and so it repeated their last reports. Now a report counts for 2.2 s, which is as long as a silent worker is kept.
We judge by the report's age and not by the keeper's own state, because that holds whatever the reason for the silence.
