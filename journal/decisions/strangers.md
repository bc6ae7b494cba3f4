# What a stranger may cost

A review needed no token to stop the cluster. A hundred connections with large headers and no body took `up` to 2 GB, and a few that
opened and reset HTTP/2 streams stopped a gateway. Each server had limits of its own, or none, and the gateway's put strangers and
customers in one queue, so that a stranger could push a customer out. [The manual](../../docs/reference/ports.md#limits-on-connections) has the rules now.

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

## A second review

The same kind of machine, at a load of 40 to 50. The cluster had 200 routes on four cores, and took 2,000 holds a second. One run of 8 to 15 s each.
The chunks and spaces were run last, at a load of 150. A repeat of the trailer then cost 0.16 cores, and 8% of holds were refused by a cluster that the machine was starving.

| with no token | before | after |
|---|---|---|
| silent connections from 64 addresses, at the booking, admin or a shard's port | a newcomer waited 6 to 8 s | 3 ms at most |
| 1,000 drip a trailer | 86% of holds refused | none; p99 36 ms, as with no flood |
| 2,000 drip blank lines | 2.4 cores | 0.47, the holds included |
| 1,500 ask for 1,900 ranges | all of `up`'s cores | 1.7 cores for 11,000 connections a second, which is sheer volume; p99 49 ms |
| 500 pour one-byte chunks | holds refused | 0.14 cores, none refused (2.9 cores while the gateway still read a stranger's body) |
| 8 pour spaces into a mailbox server | its whole core | 0.04 cores |
| 960 a second fetch `/openapi.json` through HAProxy, which speaks HTTP/2 to the gateway | holds' median 487 ms | 12 ms |

- **A full port waits for a stranger only as long as its address has earned.** It used to give each 100 ms. Addresses that took turns at being
  the greediest were always young, so the port stopped accepting. The price is less time for a caller whose own address has the most.
- **Count reads, and not what is in them.** Trailers, blank lines, tiny chunks and NATS's spaces are four parsers' faults, and there will be more.
- **The gateway lets a stranger hang up first.** Closing at once would turn a drip into a flood of new connections.
- **HTTP/2's throttle spares whoever has shown the token.** A connection is read or not as a whole, so behind a proxy any waste that counts holds up
  customers. The price is that a bearer of the token may now waste freely, as it always could with real work.
- **NATS now accepts through a pool,** and the sweep and extra cores described above are gone. NATS has no option for that, so
  [port.go](../../mailbox/mailserver/port.go) sets a private field. A version without it fails to start, which every test of mail would show.
