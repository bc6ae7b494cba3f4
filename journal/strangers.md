# What a stranger may cost

A review needed no token to stop the cluster. A hundred connections with large headers and no body took `up` to 2 GB, and a few that
opened and reset HTTP/2 streams stopped a gateway. Each server had limits of its own, or none, and the gateway's put strangers and
customers in one queue, so that a stranger could push a customer out. [docs/security.md](../docs/security.md#strangers) has the rules now.

All figures are from a 32-core AMD EPYC VM **that was busy with other work** (load average 20 to 67 for the runs after, 1 to 31 for those
before), on loopback, one run of 10 s each. The cluster was `mayfly up --routes 2 --shards 5 --random-kills 0` under `taskset` on four cores,
with both tokens set. A throwaway program made each flood, and a second process made 20 holds a second by each version of HTTP.

| flood, with no token | bookings' p99 before | after | memory before | after |
|---|--:|--:|--:|--:|
| none | 31 ms | 31 ms | 45 MB | 50 MB |
| 64 connections reset `/openapi.json` | none answered in 12 s | 31 ms | 564 MB | 93 MB |
| 64 reset a refused read | 482 ms | 31 ms | 147 MB | 53 MB |
| 64 reset `/readyz` | 1,885 ms | 33 ms | 987 MB | 59 MB |
| 64 send endless header blocks | 60 ms | 34 ms | 125 MB | 125 MB |
| 64 leave a header block unfinished | 32 ms | 54 ms | 62 MB | 63 MB |
| 5,000 leave one unfinished | 81 ms | 34 ms | 941 MB | 171 MB |
| 100 on the admin port, large headers | 30 ms | 29 ms | 1,507 MB in 3 s, and stopped | 54 MB |

The three resets took one to 3.4 of the gateway's cores before, and take 0.08 now. With no token set at all the p99s were 25 to 36 ms. Floods
of pings, window updates and shut windows gave 31 to 66 ms. `BenchmarkServe` did not move: 42 to 45 µs a request over HTTP/1.1 before and
43 to 46 after, and 37 to 44 against 38 to 40 over HTTP/2, in four alternate runs.

A client *inside the flooding process* still saw a p99 of 120 to 850 ms during the resets, while the separate one saw none of it. The likely
cause is that process's own 64 goroutines, which spin until they have filled 4 MB of socket buffer each.

## Choices

**Two kinds of connection, which share nothing.** One limit for all lets strangers fill it. Refusing newcomers when the strangers' part is
full still shuts out every new caller, since each begins as a stranger. So the oldest stranger of the greediest address goes. With 12,000
connections from the callers' own address, each dialling again as soon as it was closed, 160 of 160 fresh connections were answered on the
booking port and on the admin port. Their p99 was 1.3 and 1.5 s: the kernel's queue overflowed, and they had to send their SYN again.

**Throttle HTTP/2's waste, and do not hang up on it.** The flood dials again at once, and a new connection has a new allowance. A rate for
each connection would be multiplied by their number, so all share one. The turns come from a ticker's channel and not from a `rate.Limiter`,
whose reservations would pile up behind connections that have gone. Neither alternative was built.

**The pool wraps no connection.** The gateway and the shards read plain sockets in their own ways, and net/http looks for a `*tls.Conn`.

## Wrong guesses

- A connection that had been put out went on working through what it had already read, unthrottled, and `/openapi.json` was charged only
  after its goroutine had run. 64 connections with shut windows kept the p99 at 142 ms. It is 31 with both mended.
- **Putting strangers out made the mailbox server worse.** NATS accepts its own connections, so they are swept afterwards. 12,000 that had sat
  idle until their timeout now dialled again at once, and that filled the server's one core: the median read went from 15 ms to 1.0 and 2.6 s.
  The server now takes up to four cores during a flood. The median is then 67 to 71 ms and the p99 about 300, where without any limit they were
  15 and 560 to 650 ms. It still holds 6,000 to 7,000 connections between sweeps, and 400 MB. **This is the weakest port**, and belongs behind a
  firewall. A relay in front of NATS would turn strangers away as cheaply as a shard does (a p99 of 43 ms under the same flood), but every
  letter would pay for it; that was not tried.

## Still dear

5,000 HTTP/1.1 strangers that each send most of a 64 KiB body, and dial again when they are put out, raise the p99 to 170 ms. With no token
set they count as trusted, and their 256 MB of bodies became 736 MB of process, with the connections' buffers and the collector's headroom.
