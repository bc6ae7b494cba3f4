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

**A refusal now costs about half as much in a benchmark, and the goal is still missed.** The two floods of the final code by HTTP/2 decided 95% and 70% of their mosts. G10 and K132 stay open.

To lose a tenth, a refusal may take 2.6 µs: three times the most brings 4.2 refused calls for each booking, and one booking more costs the cluster about 110 µs (calculated). It took about 7.

| in turn | `BenchmarkRefuse`, µs |
|---|--:|
| before, with no refusal held | 5.1 to 5.9 |
| While refusals are held, [a door](../../internal/gateway/shed.go) sheds a call by its headers. It gets no stream, and its body is dropped. Plain frames are read in place, and [our own decoder](../../internal/base/h2/decoder.go) judges a header in a table once | 3.4 to 3.7 |
| Bytes are checked by a table | 3.1 |
| Up to 65 refusals of a connection are held as one, and answered under one lock | 2.9 |

Those ran on crowded cores, and all but the first hold every refusal. The door gives the same answers to a bad token, origin, path or key. A bad body or query now gets 429 in a flood, as it did at a full intake.
A held HTTP/2 refusal is counted in the metrics when it is held, and no longer when it is sent.

Two more changes were not timed apart:

- **A route has a quota at the door,** for a second after the group client has refused one of its calls. A call that goes stale in a line has cost nearly as much as an answer.
  Side by side, floods decided 72% with it and 41% without. But their mosts were 13,407 and 15,467, both runs failed, and both had [QC3](../bugs/qc3-a-held-refusal-lost-its-body.md). So its gain is not shown.
  At first a quota never lapsed. A busy route's then stayed low for many seconds, and it had no new hold for 8.5 and 10.8 s.
- **A starved gateway begins to refuse after about a second.** Its turns took 0.3 s and counted for 0.1, so a flood first waited three seconds in the sockets.

Each row is one run of `scripts/peak.sh flood` on ten cores of a busy VM, whose host took up to 9 of its 32. No answer was wrong.

| | length, s | the most | decided | gateways' cores | admitted p99, s | normal again after |
|---|--:|--:|--:|--:|--:|---|
| before | 15 | 11,430 | 8,441, or 74% | 0.71 | 4.1 | 1 s |
| the door alone, with QC3 | 15 | 8,190 | 8,705, or 106% | | 3.6 | 11 s |
| **all** | 15 | 11,097 | 10,571, or 95% | | 4.3 | not in 15 s, in which the host took 8.8 cores |
| **all** | 30 | 12,792 | 8,934, or 70% | 0.60 | 4.6 | 2 s |
| all, with half by HTTP/1.1, from 4,000 a second† | 12 | 10,542 | 7,562, or 72% | | 3.7 | 3 s |

† The generator ran out of HTTP/1.1 connections, which held refusals keep. No try failed. That flood was not run on the code from before the poller.

**The share says as much about the climb as about the flood.** On a quiet VM, four clusters side by side had mosts of 8,949 to 15,467. The code from before had the lowest, and so decided 105%.
A better measure needs longer stairs.

**What is left** is flat. In the last profile a gateway spent 39% in the group client, 36% reading, of which a third at the door, 9% sending, and 6% collecting. A gateway that shares its cores gets a third of one, whatever it needs.
Why a hundredth of the admitted calls take over 4 s was not traced.

*A wrong guess:* a refusal's cost is in HPACK and the frames. Those were about a quarter. To find and check the route cost as much, and so did the answer.

## After the flood

**The problem.** On a quiet VM, `scripts/peak.sh flood` decided 71%, was invalid, and never counted as normal again. Its generator was late only after the flood.

A shortened run showed why it was late: [FL1](../bugs/fl1-a-flood-came-back-as-a-worse-one.md). The gateways sent some 300,000 held refusals in a second or two. The customers of the younger half had not yet given up, and came back together.
So the fault was the cluster's. The generator had no backlog of its own, and is unchanged.

These are single runs on a shared VM, with 200 routes on two cores. A patched generator skipped the climb and the check of the history, and offered a fixed rate. The last two ran side by side, each generator on three cores.

| | flood | write p99 in each of the next five seconds, ms | normal after, s | generator's lateness after it, ms |
|---|---|---|--:|--:|
| before† | 39,000 writes/s for 20 s | refusals, 2,916, 1,867, 382, 61 | 4 | 22 |
| a first form of the fix | the same | refusals, refusals, 102, 56, 299 | 7 | 1.0 |
| before† | 42,000 for 14 s | 638, 2,801, 2,195, 1,851, 194 | 6 | under 10 |
| **the fix**† | the same | 280, 46, 101, 141, 154 | 2 | under 10 |

The second run had 37 handovers of leaders in that time, whose cause was not traced, and its usual p99 was 39 ms where the others' was 85 to 159. The last two were invalid during the flood, when their generators collected garbage.
The second flood did decide writes: about 25,000 in the first run, of customers who now give up. In the calm after the first pair, 469 new writes were refused for good before the fix and 2,032 with it, all in the first two seconds.

A whole run with the fix, with phases of 10 s from 8,000 writes a second, was valid and normal after 1 s, and no answer was wrong. It decided 102% of its most, but that most was only 10,490.

One more pair ran side by side on a quiet 32-core VM, with 48,000 writes a second for 24 s. Its most was not found, but it was a slow VM, so that was probably well over three times.
Before and after the fix, they decided 8,917† and 9,197†, and both were normal after 3 s. The third second's p99 was 1,728 ms and 442. Admitted writes took up to 7.1 and 9.6 s at p99, so K132 stays open. G10's model was not touched.

**Why the first run never counted as normal is not shown.** No later run repeated that, and none had so low a p99 to return to. We suspect handovers: four of these runs had 9 to 37 after the flood, with no worker started, and a fifth had 15 after its climb.
Whether a survey or the balance of leaders caused them was not traced.

The first form held the pace under twice that of the last second's refusals, at all times. It would have taken 6 s to catch up in an overload that goes on, which a test forbids.
We did not try sending the newest refusals first. Their customers would still be there, but in a flood each would then cost many refusals.

## What limits the share

The goal of 90% is still missed. One whole run carried 12,796 writes a second at most, and decided 84% of that in a flood of 15 s. These are from its kernel profile, in cores:

| | on the best stairs | in the flood |
|---|--:|--:|
| shards | 0.43 | 0.41 |
| workers | 0.77 | 0.67 |
| gateways: the door | 0.04 | 0.11 |
| the rest of reading sockets and headers | 0.07 | 0.10 |
| sending held refusals, and writing to sockets | 0.02 | 0.08 |
| collecting garbage | 0.02 | 0.05 |
| admitted calls | 0.34 | 0.33 |

The shards take over a fifth of the cores at any load, from 4,000 writes a second up. So about 1.3 cores carry the most, and 55,000 refusals a second take 0.2 of them, or about 4 µs each. That leaves 85%.
For 90%, a refusal must lose over a third of its cost. In `BenchmarkRefuse` it takes 2.6 µs, of which no function has over 5% by itself.

Two things make the share lower and less steady than that. The most is the best of several stairs of 3 s. And a flood's writes are dearer: most payments are refused too, so more of the decided writes are holds, and each logs 243 bytes for the climb's 183.
We left both, since to change them would only be kinder.

*A wrong guess:* that the gateways, with two threads among 22 processes, get too little of the cores. At a niceness of −6 they took 0.91 for 0.70, and the cluster decided 7,500 writes a second for 8,838, side by side.

## Measured again

Nothing in this section changed the code. All ran on six cores of a busy VM, with 200 routes on two of them.

**The share depends on the climb, and on the VM.** Two runs of `flood` decided 119% and 125% of their mosts, which were only 9,010 and 10,882. In the longer one, the rate rose from 11,300 in the first 5 s to 15,400 after 20 s.
So it decided 88% of the best that it showed, and a short flood does worse. Why it rises was not traced. In a profile, reading and shedding the refused took about 6% of the cluster's cores, before their answers.

**Neither run counted as normal again.** After the longer one, write p99 was about 70 ms for the usual 40 to 56. It had 70 handovers in the flood and 37 after it, and the shorter had 18 after it.
A 429 took up to 7.8 s at p99, as its client saw it. In a run whose host took 4.5 cores, the generator was seconds late, its connections timed out, and the cluster did not catch up.

**With the machine busier, the goal was missed.** A run of 30 s decided 83% of 10,735, with 152 handovers, and was normal after 2 s, though against a p99 of 424 ms.
Then no worker was let count as unfit. That run had no handover in the flood, and also decided 83%, of 9,484. It had 57 afterwards, probably for the balance, and never counted as normal. So the surveys seem to make a flood's handovers, but not its loss.
A flood of 15 s in both versions of HTTP decided 110% of 7,754. It was invalid, since the generator ran out of HTTP/1.1 connections, and one route had a gap of 7.1 s.

**G10 on real processes.** Customers come back 1.25 s after a 429, and never give up. Every shard was stopped.

| cores | writes a second | outage, s | calls waiting | afterwards |
|--:|--:|--:|--:|---|
| 2 | 6,000 | 20 | 232,000 | gone in about 24 s |
| 2 | 6,000 | 24 | 295,000 | 71,000 after 25 s |
| 1 | 3,000 | 45 | 305,000 | 285,000 after 34 s |

In the last, 45,000 refusals a second took about 13% of the core. The load alone nearly filled the rest.

*A wrong guess:* that a backlog drains slowly because it comes in waves, between which the gateway holds refusals for nothing. [We let those go](../measurements/refusals-by-answers.patch) at half the pace of the answers. The backlog of 20 s was then gone in about 29 s, for 24, in one run each.

**One answer could not be read.** In the run that did not catch up, a gateway logged `unreadable answer` with `damaged data`, once. No answer was found wrong, but that history was not whole. A heavier flood did not repeat it, and a reading of the code found no cause. The line now names the call or the entry.
