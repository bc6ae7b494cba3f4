# A gateway's garbage

At [the peak](the-peak.md) the eight gateways took 5.2 cores, or 130 µs a booking with 49 allocations. Each collected about once a second, and a collection stalled its calls for 30 to 90 ms.
We aimed at under 10 allocations and 2 kB a booking, with the same bytes in every answer and no second path. **Both are missed,** and the rest is mostly the libraries'.

A *booking* is a write, a read and a follower's event. The figures are one real gateway's, over 10 s, from the runtime's counters and `getrusage`. The instrument is not in the history.
The whole cluster and the generator shared four cores of a busy 32-core AMD EPYC VM. So trust the counts, hardly the times, and no wait. No answer was wrong.

## What each change gained

    mayfly bench --routes 400 --rate 3000 --gateways 1 --past 0 --random-kills 0 --warmup 4s --duration 14s --lifetime 10m --seed 7

Each row is one run, and has the changes above it. A CPU profile was being taken, whose own garbage is counted too.

| for each booking | allocations | bytes | µs |
|---|--:|--:|--:|
| before | 45.9 | 5,446 | 136 |
| The group client [uses its records again](../../internal/groupclient/spares.go), and keeps a group's committed place in one buffer | 36.6 | 4,061 | 132 |
| An answer is rendered from the command's bytes, through a [viewer](../../ferrybook/ledger/viewer.go) that copies nothing | 28.3 | 3,466 | 123 |
| Events, ETags and lengths are written in spare replies, and HTTP/2's connections share their spare streams | 18.7 | 2,512 | 129 |
| A postmark is checked without being made again. Every process gains from this | 15.4 | 2,351 | 125 |

The allocator fell from 7.4% of the profile to 2.9%. Two later changes were not timed apart: a stream's replaced request is used again too, and an HTTP/2 stream knows whether it is open, where its connection's map had taken 1.1%.

Three more pairs, of before and of all the changes, ran beside other work that left the cluster half of the cores that it needs. **All six were overloaded and invalid,** with gaps of up to 15 s, so they say nothing of the time.
They show a gateway with a backlog, where spares run out and connections are opened: 52, 43 and 54 allocations before, and 27, 29 and 21 after. Its bytes were 8.8, 6.0 and 9.0 kB, and then 5.8, 6.5 and 5.0.

**The peak itself, 2,000 routes and the length of a stall were not measured.** The collections should be 2.3 times as far apart (calculated).

## Why the reuse is safe

| what is used again | the rule | its test |
|---|---|---|
| a call | Only after a reply has ended it. Whoever may outlive it keeps its serial, and no pointer | `TestCallsThatUseOneRecordKeepTheirOwnAnswers` |
| a shared read | A caller's ticket names one use of it | `TestACallerWhoLeavesLateEndsNobodyElsesCall`, with a guard |
| a group's committed place | A request points to it only while it is encoded | `TestARequestNamesTheLatestPlaceWhole` |
| a reply's header values | A copy of a reply has its own | `TestACopiedAnswerOutlivesItsOriginal`, with a guard |
| an event's buffer | Not if other watchers may want the events | `TestSharedEventsOutliveTheAnswerThatMadeThem`, with a guard |
| viewers, replies and streams | Each is given back when its bytes have been copied out | `TestCustomersAtOnceGetOnlyTheirOwnBytes`, `TestAViewerGivesWhatTheDecodersDo` |

`TestCustomersAtOnceGetOnlyTheirOwnBytes` failed under `-race` for each of four planted bugs: an answer's viewer, an event's viewer or an event's reply given back early, and a stream that kept its body.

One thing in the mail has changed. A call that is tried on a rival leader now names the latest committed place, as every other copy does. It had named that of its last copy.

## What is left

| for each booking | allocations | bytes | why it stays |
|---|--:|--:|---|
| x/net's HEADERS frame and HPACK's strings | 3.4 | 150 | It would take our own parser of frames and of HPACK, for about 0.5% of a gateway (modelled) |
| a hold's JSON | 2.3 | 200 | See below |
| the NATS client's messages, and a letter's subject | 1.8 | 1,000 | The library copies each letter, and some twice |
| the command's bytes, and an HTTP/1.1 request's head | 2.3 | 320 | The call needs them for its repeats |
| a stream's copy of a page | 0.8 | 240 | Watchers' goroutines share it, and a view would keep a whole letter alive |

## What lost

None of these was built. The shares are of a profile after the changes, in which the kernel has 31% and no function of ours has 2%.

| candidate | why not |
|---|---|
| Our own reader of a hold's JSON | The library takes 4.7%. But ours would have to repeat its every refusal word for word, or else be a second path |
| A spare struct for that JSON | The library tells an absent member only by a nil, so its slices and pointers cannot be kept. That leaves half an allocation |
| Leaving out the read that finds nothing, after each request by HTTP/1.1 | Go forgets that a socket is ready as a read begins. A request that had come just before would never be woken |
| Indexed names in the generator's HTTP/2 headers | They would spare the gateway one or two strings a call. That would be a kinder generator, and no cheaper gateway |
| A cheaper generator | No function of its own has over 1.3% of its profile, and allocation has 1.5%. It shares the changes to HTTP/2 |

## Wrong guesses

- *Two thirds fewer allocations would take much of the time off.* The allocator and the collector had only a tenth of it. The rest is system calls, and memory that is cold.
- *The live heap could shrink by much.* It is the connections' buffers and stacks, the calls that wait and the routes. It went down only by the closures' second copy of each command.
- *The runtime's monitor is a quarter of the generator.* It seemed so under `perf`, but only on four cores, where the generator has no threads to keep while they nap.
