# A cheap gateway that sheds load

The peak is 80,000 requests a second, and the gateways' share of the cores is about four: 50 µs a request.

All figures are from a 32-core AMD EPYC VM **that was busy with other work** (load average 12 to 130). They rank the
options. They are not results to quote.

## What a request costs

`go test ./internal/gateway -run none -bench Serve -benchtime 60000x -cpu 1,2,4` offers 20,000 requests a second from
another process, to a gateway whose routes are canned. CPU time a request over HTTP/1.1, median of three alternate runs:

| `GOMAXPROCS` | net/http (a2a8fce) | fasthttp (531c62b) |
|---|---|---|
| 1 | 54 µs, and it could not keep up | 38 µs |
| 2 | 61 µs | 49 µs |
| 4 | 81 µs | 60 µs |
| 32 (one run) | 153 µs | |
| allocations | 29, 2.6 kB | 10, 0.4 kB |

I expected JSON to matter. It is 3% of a profile. The costs are system calls (36%), net/http's extra goroutine for each
request, and above all the scheduler waking idle cores for tiny jobs. So HTTP/1.1 goes to fasthttp and HTTP/2 to net/http
(75 µs with two cores, one run), and a gateway sets its own `GOMAXPROCS` just above what it uses. A fixed 2 would have
capped the default single gateway.

In a real cluster, mail included, one gateway took 1.43 cores for 20,000 requests a second and 2.18 for 32,000: about
70 µs, which **misses the budget**. 19,000 idle keep-alive connections took 430 MB.

## Who is refused

- A fixed bound for each route is too low for a sale, or lets a few dead routes fill the gateway. Dynamic thresholds (a
  route may have twice the room that is left) do neither, and need no tuning.
- A bound wide enough for an election is a second of queue under overload. So a governor narrows it when most answers have
  been slow for 400 ms.
- A full gateway that refuses new connections belongs to its slowest clients. It expels the oldest instead.

## When the gateway itself is the bottleneck

The first governor made this case much worse. A refusal is a read, a parse and a write, so it is not much cheaper than an
answer, and admitted calls queue behind refusals at every step. The governor saw slow answers and narrowed, which made
more refusals. Now a gateway that is behind with its sockets takes more cores, and failing that holds back its 429s, which
keeps their connections quiet.

With the cluster under `GOMAXPROCS=1` (20 routes, 10 nodes a worker, one gateway), `mayfly bench --scenario overload`,
one run each:

| writes/s offered | decided, no brake (c3db0c4) | decided, with the brake (e992496) |
|---|---|---|
| 4,000, then 16,000 | 2,322, then 590 | 3,286, then 3,004 |
| 3,000, then 18,000 | 2,979, then 841 | 2,968, then 2,857 |
| 3,000, then 10,500 | | 2,994, then 5,011; normal again after 3 s |

The price is that the excess is then not refused at once. It waits in the clients, for seconds when more is offered than
the gateway could even refuse, and in the first two rows had not drained 8 s later. Only more gateways cure that.

A wrong guess: e992496 took many runnable goroutines for the sign of strain. Go takes ready sockets 128 at a time and
leaves the rest in the kernel, so on two cores the count never looked high. The gateway now times a byte through a pipe.
With that, the last row gave 4,187 and 4 s; the machine's noise is larger than the difference.
