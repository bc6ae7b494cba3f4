# An outside store that is slow for a few seconds

On five PostgreSQL servers, 10,000 writes a second fell to 3,300, and two servers were still reconnecting after the load had dropped to 4,000.
A call that timed out closed its connection. Each new connection ran the whole schema, under one lock, and so more calls timed out.

DynamoDB's client had the first half of that circle. Over HTTP/1.1 a cancelled request closes its connection, and the next pays for a TLS handshake.
That was found by reading, and has not been seen on AWS.

## What we chose

Both stores run their calls under one [limiter](../../store/internal/limiter/limiter.go).

| rule | why |
|---|---|
| A call that has begun runs on without its caller | The contract already lets a call land late. The connection survives. |
| A call that cannot begin in 250 ms is refused | Otherwise the queue grows until every call that is served has been given up. |
| TCP ends a connection after 3 s without an acknowledgment | Cancelling had also been how a dead server was noticed. A slow server's kernel still answers. |
| The schema runs once for each boot | Once for each process is too seldom: a crash erases the nonce, and a restore can bring back other functions. |

The price: an old primary that is alive and commits nothing holds a connection for 12 s, where it was 3.

## Measured

Single runs with PostgreSQL 15, all five shards on one server, on a **busy** 32-core AMD EPYC VM (load average 15 to 64). The counts of
connections are sound, and the waits and rates are only rough. No answer was wrong.

| | before | after |
|---|---|---|
| 200 routes at 1,500 writes/s; every backend stopped for 5 s with SIGSTOP: sessions opened afterwards | 275 | 1, the one that counted them |
| the longest that a route waited | 5.9 s | 5.3 s |
| 300 writes/s, then twenty times that for 15 s, with the server on two cores: p99 from 5 to 10 s afterwards | 18 ms | 38 ms |
| elections in that run | 0 | 92 |
| writes/s carried during its overload | about 1,000 | 1,600 to 3,000 |

    bin/mayfly bench --store URL --routes 200 --nodes-per-worker 100 --store-latency 0,0 --random-kills 0 --past 0 \
        --rate 300 --scenario overload --multiple 20 --duration 15s

At these sizes the old code recovered too. The two builds differ in more than this change, so the last two rows have not been explained.
With 2,000 routes at 8,000 writes/s, and still 8 connections a shard, the pause cost no connection either. But the machine then had no cores to spare,
carried 7,000 writes a second, and never worked off the backlog. Recovery at that size has yet to be timed on a quiet host.

## How many connections

A call has a connection to itself, so the pool bounds the calls under way. On five servers, 8 connections a shard carried about 9,500 writes a second.
With 24, and twice the nodes in a worker, they carried 20,000 on 2.3 cores each. So the shards on a server now share 64, and one that has a server to itself gets 32.

The alternative is to merge the calls that wait into one multi-call, which gets cheaper as the load grows. It has not been built. Workers already merge their
own calls, a merged call holds a lock for each part in a table that is small by default, and one part's error would fail strangers' writes.
If 32 connections prove too few, it can go in front of the limiter with no change to the contract.
