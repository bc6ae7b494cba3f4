# The front half of a booking

Gateways, mail and the generator took half of the machine at the peak: 5, 2 and 3.5 to 4.6 cores. By the roofline, a write with its read and its follower needs 32 µs of HTTP and JSON,
15 of mail and 26 of wake-ups, which is 2.9 cores. **We did not come near that.** Gateways and mail still take 8 cores, and the generator 4.

Runs are on a 32-core AMD EPYC VM with nothing else on it, but its host took cores away in some ("stolen"). Each row is one run of 12 to 15 s, so trust the cores, and hardly the p99.
A run marked † is invalid, since the generator was over 10 ms late at p99. The switches and the mailbox's nap were trials, and are not in the history.

## Where a gateway's time goes

A profile is flat: no function of ours has 2%. A request takes 30 µs on a quiet machine, and 47 to 60 on a full one, where every line of memory is cold and each core is shared.
From about 25 busy cores on, the machine does no more work.

| at the peak, on one thread | share |
|---|--:|
| HTTP/1.1, which carries half of the calls | 33% |
| the courier's turns, with the answers by HTTP/2 | 27% |
| reading and writing HTTP/2 | 16% |
| the NATS client | 9% |
| watchers of the log | 7% |
| across all of those: `write` / `read` / allocation / rendering reads with their ETags | 23% / 5% / 7% / 2% |

A call by HTTP/1.1 costs 26 µs in the kernel alone, and as much again at the generator. That is two cores at the peak, which no change of ours can save.

## Threads

    mayfly bench --routes 2000 --rate 40000 --past 0 --random-kills 0 --warmup 6s --duration 15s --seed 7

The gateways' period was 0.4 ms in all of these. We meant to vary it, but the switch had no effect, so **the choice of 1 ms is not measured.** The four runs on one thread show the noise.

| gateways | their cores | write p50 | write p99 | followers' p99 | stolen |
|---|--:|--:|--:|--:|--:|
| 8, growing at 70% of a core, as they did | 7.7 | 28.4 | 116† | 23 | 0.0 |
| **8, on one thread** | 5.9, 5.8, 5.8, 5.6 | 22.1, 23.6, 21.4, 29.4 | 71†, 52, 41, 256† | 19, 16, 12, 73 | 0.4, 0.6, 0.1, 2.0 |
| 6, on one thread | 5.1 | 22.9 | 76† | 27 | 0.6 |

A gateway that grew in a burst never came back, because the same work then cost more than the threshold for shrinking. It now takes a second thread only when it uses 90% of one and its sockets wait too.
Those rows hold it to one. With the rule itself, four later runs had gateways of 5.2 to 5.5 cores, with periods of 0.4, 1, 1 and 1.6 ms. Their write p99 was 117†, 228†, 1,614† and 627†,
with 1.7 to 3.7 cores stolen and [the generator that lost](#the-generator), so they do not choose a period either. Six gateways save 0.7 cores, but are 85% busy before a burst, so the default stays at eight.

At 60,000 writes a second, with eight gateways that could grow and with ten on one thread, 55,700 and 58,600 of 64,800 offered were decided, at a p50 of 63 ms†. The machine was full, and the generator was 2 to 3 s late.

## Before frames

    mayfly bench --routes 2000 --nodes-per-worker 667 --rate 20000 --reads-per-write 3 --past 0 --random-kills 0 --warmup 5s --duration 12s --seed 7

That is the peak's number of requests.

| change | gateways | mailboxes | generator | write p50, p99 | followers' p99 | stolen |
|---|--:|--:|--:|--:|--:|--:|
| streamed followers alone | 5.2 | 1.8 | 4.6 | 32.5, 221† | 48 | 0.8 |
| the same, with 4 gateways | 5.8 | 1.7 | 4.7 | 23.0, 41 | 7.7 | 0.0 |
| the new pacer and generator | 5.9 | 1.8 | 3.2 | 36.9, 212† | 25 | 2.2 |
| and one thread | 5.0 | 2.0 | 3.5 | 28.5, 75† | 20 | 0.5 |
| with 5 gateways, and a period of 0.5 ms | 4.3 | 1.9 | 3.3 | 26.1, 72† | 28 | 0.7 |
| with 4, which cannot keep up | 3.7 | 1.5 | 3.4 | 28.0, 1,147† | 138 | 0.3 |
| **lost:** mailbox servers nap for 0.3 ms | 5.1 | 2.0 | 3.3 | 29.1, 59† | 18 | 0.8 |
| **lost:** and yield after each read, to gather their writes | 5.0 | 2.0 | 3.2 | 33.3, 204† | 54 | 2.4 |

**Mail.** A mailbox server is two thirds busy, so it hardly sleeps, and a nap saves nothing. Two fifths of its time are writes, about one for each letter, since 0.3 ms brings a dozen letters for 13 listeners.
Gathering for as long as the listeners nap might save half a core, and would add over a millisecond to a booking. The real cure is fewer letters. Workers could dial the gateways, which would take most letters off the mailboxes. That was not built.

**The pacer.** A watcher asks for its next page just before the loop naps. That would have started the next turn before the runtime had looked at the network, and cost whatever had arrived another nap.
So [the pacer](../../internal/base/rawio/pace.go) makes the runtime look, by a pipe to itself, and yields until the other goroutines are done, where three yields served only some 180. This is reasoned. The runs are too noisy to show a gain or a loss.

**Allocations.** Dispatching a call, using a socket and decoding a reply no longer allocate. Allocation was 7 to 9% of a gateway before, and is 7%. That is within the noise.

**Not built:** answering HTTP/1.1 from the courier's loop, which saves one wake-up of a cold goroutine. From the profile that is 6% of a gateway, for a second way to send an answer.

## The generator

Each call by HTTP/1.1 passed through four goroutines, and the scheduler woke a core for most of them. Now whoever starts a call writes it, and [a few watchers](../../internal/verify/bench/httpclient/watch.go) read all the sockets by epoll.
Both nap for 0.2 to 0.25 ms, which counts in every wait. That took the generator from 4.6 cores to 3.3, and fasthttp out of the module. With 40,000 writes to make up and check it takes 4.0. Keeping its threads while they nap gave 4.0 to 4.2, against 4.3.

**A wrong guess:** that it could keep its number of threads. Those that nap left one for all of HTTP/2, and followers seemed 1 ms slower than they were.

It is **not valid at 60,000** on this machine. **Lost:** more lanes, whose customers shared one HTTP/2 connection to each gateway (`3c6d0e65`). We expected fewer system calls.
At 60,000 it then sent only 41,000 writes a second and fell 10 s behind, and at the peak it was 22 to 1,360 ms late. The host took 1.2 to 3.7 cores in those runs, and the workers had changed too, so the blame is not proved. We went back to what had done better.

## The roofline of a read

A seat map that many want needs no work at a worker for most of them: one read, with its proof, serves all who came before it was sent. What is left is the gateway's.

| step | µs, modelled from the profiles |
|---|--:|
| a request's headers and an answer's, by HTTP/2 | 3 |
| finding the route, admission, and joining a read | 2 |
| copying 600 bytes, and a share of two system calls | 2 |
| **by HTTP/2** | **7** |
| by HTTP/1.1, with its own system calls | 31 |
| an event for a watcher | 2 |

So 250,000 reads and 400,000 events a second need 2.6 cores by HTTP/2, or 5.6 if half of the reads come by HTTP/1.1. Measured, by HTTP/2 alone, with 14 gateways on one thread:

    mayfly bench --routes 2000 --rate 2000 --past 0 --random-kills 0 --duration 6s --scenario on-sale --sale-rate 10000 --gateways 14 --http 2

| | a second | p99, ms† | goal |
|---|--:|--:|--:|
| writes at the sale | 10,081 | 109 | 50 |
| reads of its maps | 250,515 | 109 | 50 |
| events, for 20,000 watchers | 412,435 | 116 | 100 |

All were answered and right, but **the goals are missed.** The gateways took 9.5 cores, the workers 5.6 and the generator 7.7, and 1.2 were stolen, so the machine was full.
Each gateway had a read of each map every 3 ms, and shared only those of one turn, so nearly every read went to a worker. A query that repeats one which is under way now waits for up to 8 ms, which should send a quarter as many. With that, one run had gateways of 8.3 cores, and p99s of 100, 103 and 109 ms†.

## Beside a batch job and 300 exports

With `--rate 20000 --scenario neighbours --duration 8s` and gateways on one thread, write p99 went from 22.5 to 37.1 ms, and on the batch's route from 22.3 to 40.4. The exports got 284,000 entries a second.
The goals are 1.25 and 2 times, so **the first is missed.** The second phase also had the heavy day's burst of 30%, which the first had not. [fairness.md](fairness.md) has the rules.
