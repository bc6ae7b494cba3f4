# A flood of three times the most

## The problem

The goal is that a cluster which is offered three times the most that it carries decides 90% of that most, and is normal 5 s afterwards. Its customers retry every 0.1 s, for 3 s.
No run had tested that, since the generator cannot offer three times what 22 cores carry. So `bench --scenario flood --cluster-cores 2` confines the cluster, and finds its most by a climb.

The first such run, on one core, carried 6,162 writes a second. In a flood of 12 s it decided 63% of that, and admitted calls waited 44 s. Afterwards it decided half of its usual load.

## The roofline

Every call must be read, and answered within 10 s. If an answer costs the cluster *a* and a refusal *r*, a flood that is refused once for each customer leaves (*a* − 3*r*) / (*a* − *r*) of the most.
On two full cores *a* is 50 to 80 µs. So 90% needs an *r* of 2.4 to 3.8 µs, and no second refusal. A call by HTTP/1.1 costs more than that in the kernel alone.

## Our wrong guess

We took the cause to be the cost and the number of the refusals, and built cheap, held ones. **That gained nothing:** 2,920 a second, and waits of 50 s.
A trace then had a hole of 12 s, in which the courier's loop had not ended a turn. It is one goroutine, and yields several times in a turn. Each time, a hundred connections' readers took all that had arrived.
So no reply was opened, no deadline was met, and the courier saw an outage where there was an overload.

## The design

- **[The intake](../internal/gateway/intake.go)** lets 1,024 calls be read for each turn of the courier. Readers then wait. Once it has been full for a second, they refuse instead, before they parse. Those refusals are bounded for each turn too.
- **[Refusals are held](../internal/gateway/refusals.go)** for up to 6 s while the gateway's own timer is late. A customer then costs one refusal, and not thirty. With cores to spare they go within 10 ms, since holding only stores the flood up for customers who count their tries.
  A held HTTP/2 call keeps 60 bytes, because [its stream is shelved](../internal/base/h2/shelf.go).
- **The courier has one rule for refusing:** in an overload, what is 0.1 s old after its line's turn. Its pace, its refusals for each answer, its own lag, its second round and its two tests of starvation are gone. A call that reaches its deadline in line now always gets 504.

## What each part gains, and what lost

Each is one run on a busy machine, and most were invalid, because the generator was late. These ran side by side, each with 200 routes on two cores, and a flood of 10 s by HTTP/2:

| | the most, writes/s | decided | admitted p99, s | p50 in the 10 s after, ms |
|---|--:|--:|--:|--:|
| **the intake, and held refusals** | 13,135 | 79% | 1.3 | 45 |
| those, and the courier names its full lines, whose calls are refused unparsed (DOOR) | 12,350 | 81% | 2.9 | 60 |
| that, with an intake of 4,096 | 14,889 | 58% | 8.8 | 152 |
| that with 1,024, but no refusal is held | 14,102 | 53% | 8.2 | 322 |

The list of full lines gained nothing that these runs can show, so it went. With 4,096, a turn is so long that calls are overdue, as before.

**Unread sockets alone** were the other design: read nothing while 3,000 calls are in flight, and refuse nothing. It was three lines, and is not in the history. On one core that was offered 19,800 a second, it decided 6,722, against the old code's 1,953.
That is all of the most, so it wins on throughput. But the flood stays in the sockets, oldest first. Half of the calls waited over 12 s, and over 22 s afterwards, which breaks the contract. The intake is that design for the first second.

**A quota for each route,** set by how late a probe of the sockets was, did nothing, and is not in the history.
