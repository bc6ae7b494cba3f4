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

- **[The intake](../../internal/gateway/intake.go)** lets 1,024 calls be read for each turn of the courier. Readers then wait. Once it has been full for a second, they refuse instead, before they parse. Those refusals are bounded for each turn too.
- **[Refusals are held](../../internal/gateway/refusals.go)** for up to 6 s while the gateway's own timer is late. A customer then costs one refusal, and not thirty. With cores to spare they go within 10 ms, since holding only stores the flood up for customers who count their tries.
  A held HTTP/2 call keeps 60 bytes, because [its stream is shelved](../../internal/base/h2/shelf.go).
- **The courier has one rule for refusing:** in an overload, what is 0.1 s old after its line's turn. Its pace, its refusals for each answer, its own lag, its second round and its two tests of starvation are gone. A call that reaches its deadline in line now always gets 504.

## What each part gains, and what lost

Each is one run on a busy machine, and most were invalid, because the generator was late. These ran side by side, each with 200 routes on two cores, and a flood of 10 s by HTTP/2:

| | the most, writes/s | decided | admitted p99, s | p50 in the 10 s after, ms |
|---|--:|--:|--:|--:|
| **the intake, and held refusals** | 13,135 | 79% | 1.3 | 45 |
| those, and the courier names its full lines, whose calls are refused unparsed (`e09f22c6`) | 12,350 | 81% | 2.9 | 60 |
| that, with an intake of 4,096 | 14,889 | 58% | 8.8 | 152 |
| that with 1,024, but no refusal is held | 14,102 | 53% | 8.2 | 322 |

The list of full lines gained nothing that these runs can show, so it went. With 4,096, a turn is so long that calls are overdue, as before.

**Unread sockets alone** were the other design: read nothing while 3,000 calls are in flight, and refuse nothing. It was three lines, and is not in the history. On one core that was offered 19,800 a second, it decided 6,722, against the old code's 1,953.
That is all of the most, so it wins on throughput. But the flood stays in the sockets, oldest first. Half of the calls waited over 12 s, and over 22 s afterwards, which breaks the contract. The intake is that design for the first second.

**A quota for each route,** set by how late a probe of the sockets was, did nothing, and is not in the history.

## The goal is still missed

[On a quiet VM](../measurements/figures-up-to-0.3.0.md#a-flood-of-retries), floods of 30 s decided 74% and 63%, where the code before decided 21%. In those, 80 to 83% of the decided writes succeeded, against a usual 98%, probably since routes that became popular ran out of sailings.

The gateway takes 0.7 of the two cores, against 0.5 in the climb. A refusal costs it about 4 µs on one machine, by its profile, and about 7 on that VM, by subtraction. By the roofline, those leave 89% and 82%.
In a profile of the gateway, 43% is reading: 21 for frames and headers, 15 for finding the route and for parsing what is admitted, and the rest for admitting or holding. The courier has 37%, and the collector 9%. In another, sending the held refusals took 11%. No single function has over 5%.
What is left to try is a refusal from the path's bytes alone, with headers that are encoded once.

**A second thread for a swamped gateway** should win it more of the shared cores. It got 0.8, and the floods decided 7,991 and 8,072 a second, against 7,988 and 7,662. That was 68% and 84% of their mosts, which shows how much a climb varies: from 9,621 to 12,092.
In one of them, a refusal in a hundred took over 10.2 s. It is not in the history.

**Admitted calls took up to 5 s at p99.** Afterwards we found that a new connection whose calls were all held was read 2 kB at a time, like a stranger's. With that mended, one short run on the busy machine had 1.2 s, where earlier ones had 1.3 to 2.9. That does not show that it was the cause.

**At the peak,** one run with a kill of everything had a write p99 of 29 ms before it, no refusal, and every route writing after 3.0 s.

## After a long outage

For [G10](../bugs/g10-a-backlog-that-feeds-itself.md), 100 routes on one core took 3,000 writes and as many reads a second, from customers who heed `Retry-After` and never give up. Every shard was stopped for 45 s. These two ran side by side:

| | calls waiting 3 s after the outage | and 50 s later | writes decided a second |
|---|--:|--:|--:|
| `7b1d72a9` | 288,000 | 458,000 | 400 to 2,400 |
| `9dfcd545` | 274,000 | 207,000 | 3,400 to 4,100 |

On another machine, the new code's backlog fell from 270,000 to 43,000 in 55 s. The old code's also fell there, in a run whose outage lasted only 26 s, for a reason that we did not find.

Those runs held the refusals of silent routes too. But such a hold outlasts the outage: after one of 6 s at the peak, the last route took 6.7 and 8.7 s on a busy machine. Later it took 5.7 s without those holds, and 6.2 with the code from before the intake.
With those refusals sent at once, the backlog of 45 s grew to 315,000, in one run. Other work had most of its cores, so that does not show whether it would have drained.

G10's test still fails, and we left it as it is. Its refusal costs a tenth of an answer, and its load is 71% of the limit. No gateway that ends each call in 10 s can drain that.

## Refusing at the door
