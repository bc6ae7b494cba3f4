# What a booking costs a gateway

At [the peak](the-cliff.md) eight gateways took 5.2 cores, or 130 µs a booking, and the generator 85 µs. We aimed at 75 and 50. **Both are missed.**
On a quiet 32-core VM the gateways now take 4.6 cores, or 115 µs, and the generator 3.2, or 80 µs. That is one run, and has other work on the shards too.

A *booking* is a write, a read and a follower's event. Figures are µs of processor for each, from `perf` at 2,000 samples a second for 5 s. No answer was wrong.

## How we measured

The machine was crowded, and one build's cost varied by a tenth from run to run. So **two builds ran as the two gateways of one cluster,** with calls dealt out by chance:

    mayfly bench --routes 1000 --rate 10000 --gateways 2 --lifetime 2m --warmup 3s --duration 9s --past 0 --seed 7

Each then has a peak's gateway's load, on nine cores that the rest of the cluster nearly fills. Like builds differ by up to 3 µs there, since one has the busiest route's follower. So a gain of under that is read from the profile's parts. Waits say nothing, and many runs were invalid for the generator's lateness.
The switch that started another build is not in the history.

## What each change gained

Each row is one run, and has the changes above it.

| change | without, with | what went |
|---|--:|---|
| [A poller](../../internal/base/poller) watches the clients' sockets, and serves a whole HTTP/1.1 request by itself | 110.8, 108.5 | A cold goroutine's wake-up and a read that found nothing. Reading HTTP/1.1 and scheduling fell from 21.0 to 18.5 |
| [A turn's replies are preloaded](../../internal/groupclient/preload.go) in batches | 109.6, 108.6; and with sides changed 110.9, 107.7 | About 7 of cache misses, for 3 of prefetching |
| A turn's HTTP/1.1 answers are all rendered, and then all sent | 108.4, 104.1 | Our code and the kernel's no longer take turns in the cache. Requests are now read likewise, which was not timed apart |
| [A plain hold](../../internal/base/strict/plain.go) is read without the JSON library | not timed apart | Parsing commands fell from 4.5 to 2.2 |
| Text that needs no escapes is checked eight bytes at a time | likewise | 1.5 fell to about 0.6 |
| HTTP/2 remembers the headers that take one byte | likewise | about 0.6 |
| A path is split, and a target checked, in one pass each | likewise | `BenchmarkRefuse` fell from 4.1 and 3.9 to 3.5 and 3.1 |
| **all** | **118.5, 102.9; and with sides changed 110.9, 99.9** | |

[We had turned a reader of holds down](gateway-garbage.md#what-lost) as a second path. This one refuses nothing, as the plain reader of HTTP/1.1 does not: whatever it is unsure of goes to the library, and a test compares the two over some 400,000 altered bodies.

With TLS and tokens, one gateway at 5,000 writes a second took 139 before and 127 after, in two runs in turn. Without TLS it took 121. An answer had taken a new goroutine there.
At a seventh of the on-sale, with half of the calls by HTTP/1.1, a gateway took 0.77 cores before and 0.71 after. Two fifths of that is the kernel's. The whole on-sale was not run.

## What is left

| at 800 turns a second | µs |
|---|--:|
| the kernel's send of the one answer by HTTP/1.1, with its delivery to the client | 14 |
| its other system calls for clients | 8 |
| the NATS client, with its system calls | 14 |
| naps, the scheduler and the runtime's monitor | 8 |
| reading and understanding two requests | 17 |
| the group client | 18 |
| rendering two answers and an event | 13 |
| the collector, and the machine's interrupts | 5 |

**A turn costs about 185 µs by itself.** With cores to spare a gateway took 1,420 turns a second and 121 µs, against 800 and about 98 (calculated from two runs). Only a third of the difference is naps and system calls. The rest is spread over everything, which runs cold after a nap.
So fewer gateways or longer turns would save more than any change above. Both [cost waits](front-again.md#what-else-lost).

## The generator

It makes the calls that are due together before it sends any, reads 16 connections before it takes their answers, preloads their memory, and looks at an answer's members once. Its own code fell from 51.5 to 47.6 µs, in two runs in turn at a third of the peak.
The calls, the connections, the timing and the checks are as they were. Preloading mostly moved the time: a call's memory was last on another core, and there is little else to do meanwhile.

The kernel takes 28 µs for the sockets and naps alone, so 50 is out of reach. Threads that both send and read would save naps. They were not built: a backlog of answers would make the arrivals late.

## The feed

A change cost a gateway about 18 µs, against 6 for an event of the log. [Short pages are now sent from the loop](../../internal/gateway/feedtaker.go), and decoded without copies, which leaves about 11. That is one run of two builds, whose shares of the changes we estimated from their profiles.
Lines share a write for 10 ms, for 2. Four parts used to go to any of eight gateways, so two shared one in 59% of runs (calculated). The Go client now starts each at its own.

**The peak with a feed was not timed again.**

**A new consumer's goal is missed:** 100,000 bookings a second, with customers' p99 within 1.25 times. One gateway took 4,000 writes a second on 100 routes, and a consumer began for 4 or 5 s. Each figure is one run, on a crowded machine.

| a busy gateway's old pages | bookings a second | write p99 before, and meanwhile |
|---|--:|---|
| **as it is:** 8 MB a second, in pages of 128 kB | 48,000; 49,000 | 18, 42; 19, 24 |
| 17 MB, in pages of 32 kB | 92,000; 102,000 | 20, 122; 20, 34 |

A listed booking costs the gateway 2.5 µs, so it could go faster. But customers wait longer, and in the one run that we probed they waited for the mail and the workers. So the pace stays.

## A search

At 3,000 searches a second for each of two gateways, with the real day's orders beside them, all of a gateway's time came to 227 µs a search on a crowded machine, and 186 on a calmer one.

| change | without, with |
|---|--:|
| Its reads are [gathered by callback](../../internal/gateway/gather.go), with no goroutine for each | 227, 214 |
| That, and it is answered like any other call, without a handler of net/http's kind | 186, 174 |

Each row is one run, so what the second change gains by itself does not show. A journey's call still moves its HTTP/1.1 connection to net/http for good, and soon all of them are there.
That costs about 30 µs a search. To serve `Steps` as a search is served would end it, but they would need another bound on their bodies, and another way to see their client leave. It was not built.

## The flood

[The goal](flood.md) is still missed. On the quiet VM, with all but the last row's change, `scripts/peak.sh flood` decided 65% of its most of 14,910 writes a second, and admitted calls took 8.7 s at p99.
A refusal costs about 5 µs there, and 90% would need 1.5 (calculated). HPACK and the frames take 1 in `BenchmarkRefuse`, and the kernel as much again. No other part has a sixth. G10 and K132 stay open.

## What lost

| tried | without, with | |
|---|--:|---|
| Huge pages for the whole heap | 111.8, 110.3 | They [lose again](the-peak.md). The host's own pages are probably small |
| A build guided by a gateway's profile | 103.8, 106.2 | |
| Turns of 2 ms, for 0.5 | 107.7, 98.7 | It adds over a millisecond to every call |

Our own HPACK decoder would save about 1 µs, and was not built. Nor was pacing the log's events, which would save 3 and delay every follower.

## Wrong guesses

- *Two thirds of our own time are cache misses that preloading can hide.* So many samples fell on a few loads. Preloading those gained 3 µs. A hold's JSON takes 1.9 µs in a benchmark, and took 6 in a gateway whose data was warm, so it is the code that is cold.
- *The goroutine for each connection costs 9 µs.* It cost under 3. The poller gains more by letting requests be taken in runs, and with TLS.
- *The poller may wait for the intake, as any reader does.* That was [ZD1](../bugs/zd1-the-poller-waited-for-an-intake.md).
- *It is fair for the poller to yield after each batch.* That was [ZD2](../bugs/zd2-the-poller-yielded-after-each-batch.md).

## Tests that changed

`gateway.TestAnAnswerThatTheSocketHasNoRoomForIsSentWhole` had a mock socket that took seven bytes. It now fills a real one, with TLS and without.
The feed's tests offer their pages to the loop first, as the group client does.
