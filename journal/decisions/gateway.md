# A cheap gateway that sheds load

The peak is 80,000 requests a second, and the gateways' share of the cores is about four: 50 µs a request.

All figures are from a 32-core AMD EPYC VM **that was busy with other work** (load average 12 to 130). They rank the
options. They are not results to quote.

## What an HTTP/1.1 request costs

`go test ./ferrybook/gateway -run none -bench Serve -benchtime 60000x -cpu 1,2,4` offers 20,000 requests a second from
another process, to a gateway whose routes are canned. CPU time a request over HTTP/1.1, median of three alternate runs:

| `GOMAXPROCS` | net/http (a2a8fce) | fasthttp (531c62b) |
|---|---|---|
| 1 | 54 µs, and it could not keep up | 38 µs |
| 2 | 61 µs | 49 µs |
| 4 | 81 µs | 60 µs |
| 32 (one run) | 153 µs | |
| allocations | 29, 2.6 kB | 10, 0.4 kB |

I expected JSON to matter. It is 3% of a profile. The costs are system calls (36%), net/http's extra goroutine for each
request, and above all the scheduler waking idle cores for tiny jobs. So HTTP/1.1 went to fasthttp (which has since [gone](#one-general-server-and-the-parser-stays)),
and a gateway sets its own `GOMAXPROCS` just above what it uses. A fixed 2 would have
capped the default single gateway.

In a real cluster, mail included, one gateway took 1.43 cores for 20,000 requests a second and 2.18 for 32,000: about
70 µs, which **misses the budget**. 19,000 idle keep-alive connections took 430 MB.

## HTTP/2 is the fast path

What is left of HTTP/1.1's cost is its shape: a socket write for each request, on one of thousands of cold sockets. A booking
site's back end would multiplex. But net/http's HTTP/2 server was dearer still, so [h2](../../internal/base/h2) is a small server
and client on x/net's framer and hpack. It has whole messages only, two goroutines and one timer a connection, and no goroutine for
a write or read: the connection's reader parses it, and the courier's loop writes the answer. The generator's first try of a
call is a callback too.

`mayfly bench --routes 500 --rate 10000 --nodes-per-worker 250 --shards 5 --duration 10s --http N`: 20,000 requests a second,
one gateway, mail included.

| | gateway cores | a request | generator cores |
|---|---|---|---|
| net/http's HTTP/2 (e5d4637), one run | 2.36 | 118 µs | |
| HTTP/1.1 (d55c46c), three runs | 1.15 to 1.33 | 65 µs | 0.96 to 0.99 |
| h2 (d55c46c), three runs, alternating with those | 0.35 to 0.44 | 18 µs | 0.37 to 0.44 |

At 80,000 a second (`--routes 20 --nodes-per-worker 20 --shards 5 --rate 10000 --reads-per-write 7`, one run each), one gateway took
1.55 and 1.68 cores, and three took 1.27 together. The generator took 1.24 with two cores on offer, 1.45 with three and 1.72
with six. So **fewer threads still win**, and the self-adjusting `GOMAXPROCS` stayed, now starting at one: several gateways on one
core each are the cheapest, but a lone gateway must be able to grow.

These runs show no gain in latency. The write p99 went from 46 to 186 ms over HTTP/2 and from 56 ms to seconds over HTTP/1.1,
with the neighbours' load, and was more often over 100 ms with HTTP/2. A gateway on one thread waits whole when the machine
keeps that thread waiting, which explained some of the spikes and not all.

h2spec passes 145 of its 146 cases, with TLS and without. In the other, a bad preface gets an HTTP/1.1 400, since the versions
share a port. curl, nghttp (with tiny windows and no header table) and h2load were tried by hand; the tests use net/http's client.

## Plain HTTP/1.1 needs no server

On a heavy day half the calls come by HTTP/1.1, and they were over half of a gateway's time. A quarter is the kernel's, and stays. About a fifth went on what fasthttp
does for each request (three deadlines, general headers, copies) in buffers of 12 KB a connection, which are cold by their next use.

[plain.go](../../internal/gateway/plain.go) takes a request that bears the token, arrives with its head whole, and can be read in only one way. It refuses nothing. At the
first request that it is unsure of, the connection passes to fasthttp for good, with every byte unread. So strangers, chunks and malformed
requests are still fasthttp's business, under the same limits. A test gives both the same bytes, cut in many places, and a fuzzer compares their reading of a head.

`bench --routes 60 --nodes-per-worker 60 --shards 5 --rate 5000 --reads-per-write 3 --past 0 --old 0 --duration 8s` is 20,000 requests a second through one gateway. One run
each, with 14 of the host's cores busy:

| | gateway cores | its memory | mailbox cores | write p50, p99 |
|---|--:|--:|--:|--:|
| before (053cccb) | 0.64 | 129 MB | 0.35 | 24.3, 39.2 ms |
| after | 0.50 | 74 MB | 0.25 | 24.7, 39.2 ms |

Of the memory, 40 MB is a smaller ballast. An event loop of our own on epoll would save a wake-up and an empty read for each request, perhaps a twentieth more
(a guess from the profile), and would not serve TLS. It was not built.

`up` starts a gateway for each 500 routes, so that each fits on one core. They share `--listen` by `SO_REUSEPORT`, and each has a port of its own too.
That was turned down at first, but a client that knew one address then put the whole peak on one process. A second cluster cannot join the port by
mistake, since `up` first tries it without the option. A paused gateway does keep its share of new connections. One listener that `up` handed to
each would avoid that, but would hang callers while all are dead; it was not built.

**The Go client** probes a host for cleartext HTTP/2 in the background, once it has had an answer from it. Trying HTTP/2 on a real call would be
simpler, but behind a proxy that call would fail after being sent, and a write would be in doubt for nothing.

## One general server, and the parser stays

fasthttp parsed a dripped request again after every read, and cannot stream an answer. So net/http now has all that the two fast paths do not take.
It refuses malformed requests in plain text and has no hook for that, so the connection swaps in a problem document.

plain.go was to stay only if it saved a twentieth of the cluster's cores. On a quiet 32-core AMD EPYC VM, three alternate runs each of

    mayfly bench --routes 2000 --rate 40000 --nodes-per-worker 667 --lifetime 2m --warmup 10s --duration 90s --http 1

| | cluster's cores | gateways' cores | their memory | write p50 | write p99 |
|---|---|---|---|---|---|
| with plain.go | 18.7, 19.0, 19.0 | 4.9 to 5.1 | 0.4 GB | 31 to 33 ms | 82, 85 and 134\* ms |
| net/http alone (9467eb7) | 21.1, 21.2, 21.5 | 7.9 to 8.0 | 1.0 GB | 45 to 65 ms | 277\*, 289\* and 373\* ms |

\* Invalid, since the generator was late by 17 to 47 ms at p99. Without the parser it also ran out of connections, and sent 4 to 6% by HTTP/2.

It saves a tenth, so it stays. **With all calls by HTTP/1.1, the peak misses its p99 of 50 ms either way.**

**reply.go's JSON by hand stays too.** With structs and the json package, a microbenchmark on a busy machine took 1.3 µs for a booking where it takes 0.3,
2.0 to 2.7 for a seat map where it takes 0.2, and 0.9 for a refusal where it takes 0.2. That is 5 to 10% of a call by HTTP/2, and the structs were
nearly as long. That trial was not committed.

## Who is refused

The governor described from here on has been replaced ([overload.md](overload.md)).

- A fixed bound for each route is too low for a sale, or lets a few dead routes fill the gateway. Dynamic thresholds (a
  route may have twice the room that is left) do neither, and need no tuning.
- A bound wide enough for an election is a second of queue under overload. So a governor narrows it when most answers have
  been slow for 400 ms.
- A full gateway that refuses new connections belongs to its slowest clients. It expels the oldest instead.

## Overload

These runs used a `bench` that did not retry refusals, left them out of its percentiles, and did not notice when it fell behind
([load-generator.md](load-generator.md)). Where calls "queued for seconds", some of that may have been in the generator.

The cluster (100 routes, 50 nodes a worker, 5 shards, one gateway) ran under `taskset` on three cores, which it shared with the
neighbours, and `mayfly bench --scenario overload` on others.

The first governor narrowed for as long as answers were slow. That is right for one queue and wrong for batches: fewer calls
inside make each round carry less, and no round shorter. At eight times 5,000 writes/s it decided 3,003. Now it narrows only while
answers come at 95% of the best rate of the last minute, or take half a second on average, and the same run decided 4,960 (8e4808f).
The price is that admitted calls wait 0.2 to 0.4 s at the median, where they waited 0.14.

The three cores hold about 11,000 writes/s and as many reads. With `--rate 11000 --multiple 2 --duration 6s`, at 041820a:

| writes/s decided before | at twice the load | after | share of the best | gateway memory |
|---|---|---|---|---|
| 10,267 | 9,451 | 10,651 | 89% | 168 MB |
| 10,193 | 9,421 | 8,678 | 92% | 164 MB |
| 9,253 | 10,035 | 11,055 | 91% | 157 MB |

The goal is 90%, so this is on the line. The excess got 429s, and every call had an answer. Refusing it took 0.2 to 0.3 of the three
cores, which is about what is missing. From 4,000 writes/s to 2, 3, 4 and 6 times that, the cluster was normal again within 1 s each time.

## The brake, which is gone

Over HTTP/1.1 the gateway itself can be the bottleneck, and the first governor made that much worse. A refusal is a read, a parse and a write, so it is not much cheaper than an
answer, and admitted calls queue behind refusals at every step. The governor saw slow answers and narrowed, which made
more refusals. So a gateway that was behind with its sockets took more cores, and failing that held back its 429s, which
kept their connections quiet.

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

The brake went in d55c46c. The new governor does not narrow into a collapse, and a refusal should be at once. Over HTTP/1.1 on the three
cores, at four times 3,000 writes/s, two runs each:

| | decided | median wait | median wait in the 7 s after |
|---|---|---|---|
| with the brake | 3,158 and 4,286 | 2.9 and 2.3 s | 2,245 and 594 ms |
| without | 2,820 and 3,855 | 1.9 and 0.9 s | 97 and 105 ms |

It bought a tenth more throughput, and cost the recovery. **HTTP/1.1 misses the overload goal** either way when the gateway shares
its cores with the cluster: at six times 4,000 writes/s, calls queued for seconds and had not drained 7 s later.
