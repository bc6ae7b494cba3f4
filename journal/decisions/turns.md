# Fewer loops, and shorter turns

At `71ba4439` [the peak](the-peak.md) had a write p50 of 21 ms and a p99 of 47 on 20.7 cores, for goals of 16, 35 and 16. Its bursts decide the p99, since every stage then queues for a core.
Settings had been tried, so we looked for work that need not be done. **We found little: a booking costs what it did, where a fifth less was wanted.** What shortened the tail of short runs was to have fewer threads.

The runs were on 32-core AMD EPYC VMs with nothing else on them, whose hosts took 0.2 cores at most unless that is said. Waits are in ms, and no answer was wrong. A *burst* run holds the bursts' rate, and has no past and no replacements:

    mayfly bench --routes 2000 --rate 52000 --lifetime 2m --warmup 3s --duration 8s --past 0 --random-kills 0 --seed 7

*Small* runs had one crew at 8,000 writes a second, on six cores of a busy VM. These VMs count no cycles or cache misses, so profiles are of time. The trials' switches are not in the history.

## Crews and gateways

Each figure is one burst run, and all were on one VM. † marks an invalid one. Each crew had a mailbox server.

| crews, gateways | write p50 | write p99 | cores | threads waiting for a core: workers', all | busiest worker |
|---|---|---|---|---|--:|
| 4, 8, at `71ba4439` | 23.7 | 42.2 | 21.2 | 4.3, 12.5 | 0.64 |
| 4, 8 | 23.6, 22.9†, 22.3 | 45.6, 44.8†, 39.9 | 21.1 to 21.2 | 4.2, 12.6 | 0.63 |
| 4, 12 | 23.6 | 44.5 | 21.5 | | |
| **3, 8** | 20.6 | 34.8 | 20.3 | 2.2, 8.8 | 0.74 |
| the same, with the generator's naps shorter | 21.0, 19.3, 20.4, 20.6 | 40.2, 31.7, 34.6, 42.5 | 20.0 to 20.3 | | |
| and with turns of 0.5 ms | 18.7 | 34.0 | 20.9 | | |
| 3, 12 | 22.5 | 41.7 | 20.9 | | |
| 2, 10 | 21.5 | 42.5 | 19.2 | 0.9, 6.7 | 1.02 |

**Three crews won these runs,** and were the default on one machine until [an outage at the peak](../bugs/a400-a-backlog-fills-the-link.md#at-the-full-size) showed their links too full. Four had been chosen by one run. With them, 20 workers, 8 gateways, 4 mailbox servers and 5 shards each want most of a core, beside the generator's 11 threads.
Five workers fewer halve the workers' waits for one. Two crews fill a worker. The price is that a worker's death touches 667 routes, for 500, and that each sends a third more to its shard.
In a run of ten minutes that filled the link of the busiest crew's workers, which these short runs did not show: see [the-peak.md](the-peak.md). Three and four crews were not compared over a long run.

In both runs of four crews that we sampled, one mailbox server was 97 to 100% busy, which is what two crews take. A lane picks the emptiest of its three servers, so a fourth crew can miss the only free one.
The first three crews never share. So part of the gain may be that, [which is now mended](front-again.md#a-server-for-each-crew).

## What each change gained

| change | gain | kept |
|---|---|---|
| The courier's loop answers HTTP/1.1, so a connection's goroutine is woken once a call and not twice | these three took a tenth off a gateway in a small run's profile, against the generator's samples | yes |
| It also writes each page to the log's watchers, who need not wake and ask again | their part of that is about 6% | yes |
| The timers' heap holds their times | and this one's 2% | yes |
| A gateway sends a turn's calls before it writes the turn's answers | [below](#naps) | yes |
| Nodes share the name of each peer's mailbox | 0.6% of a worker's profile was reading it. Not timed | yes |
| Prefetching, from a list of each node's memory (`cf04001c`) | 6 to 7% of a worker in small runs. In burst runs workers took 10.3 and 9.4 cores, for 10.4 and 9.5 | no |
| A worker passes on leaders above 1.15 times its share, for 1.67 | the busiest had 20.5% of its crew's processor time, for 21.6%, with 2,264 elections for 1,610. One small run each, with lives of 60 s | no |
| Twice as many flows in the generator | 22.4 and 42.0 in a burst run | no |
| 18 threads for it | 21.4 and 39.2, and it took 5.4 cores for 4.3 | no |

At first every page went to every watcher from the loop. A crowd on a busy route would then have made each turn longer than the last, where before a watcher that was slow to ask got many pages as one.
So a crowd is offered one page a turn.

In burst runs the gateways took 5.4 to 5.6 cores, for 5.6 at `71ba4439`. They had gained request IDs and `Server-Timing` meanwhile, which were not timed apart. So **no saving shows at full size.**

## The generator's collections

Every six seconds it was 10 to 25 ms late. `GODEBUG=gctrace=1` showed why. It stops for 4.6 ms, and then marks for 22 on a quarter of its 11 threads. Seven of those are kept by naps, which left HTTP/2 fewer than two.
Now a collection is lent a third more threads, and comes after eight seconds' garbage. That takes up to 0.9 GB more. A burst run with no collection was 3.7 ms late at p99, for 4.6 to 5.7. The two changes were not timed apart.

## Naps

Workers turned every 0.75 ms, and crowded gateways every 1. Both now turn every 0.5, as do all couriers, which removes a setting. **That rests on the one burst run above,** where it took about 1.5 ms off p50 for 0.6 cores, and nothing that shows off p99.

We then tried eleven settings in turn, for 433 ms each, within one run at 40,000 writes a second and one at 52,000. They varied every nap, the rides, and whether a gateway sends its calls first.
**The host took 4.1 and 1.6 cores, so both runs were invalid, and chose nothing.** Write p50 was 28 and 33, and p99 326 and 741. So sending the calls first is only reasoned, at about 0.4 ms.

These short runs followed on that VM, with the new defaults. All were invalid too:

| | write p50, p99 | cores that the host took |
|---|---|--:|
| 60,000 writes a second, for 22 s with a burst | 102, 1,012 | 2.5 |
| [the on-sale](on-sale.md), by both versions of HTTP | p99 125 | 0.8 |
| by HTTP/2 | p99 258 | 4.0 |

A burst at 60,000 is 78,000 a second, which needs about 32 cores with the generator (modelled). So that goal is out of this machine's reach until a booking is a fifth cheaper.

## Where a booking's processor time goes

This is one burst run with three crews. A booking takes 390 µs there, and the generator 85 more.

| | cores | its largest parts |
|---|--:|---|
| workers | 9.4 | peers' messages 19%, allocating and collecting 17%, the kernel 15%, proposing with the ledger 12%, making frames 10%, ending them 8% |
| gateways | 5.6 | the kernel 34%, over half of it for HTTP/1.1's writes and reads |
| shards | 2.9 | the kernel 41% |
| mailbox servers | 2.2 | writes to sockets 46% |
| the generator | 4.4 | the kernel 40% |

## Not built

| design | what it could save | why not |
|---|---|---|
| One proof for all of a turn's reads | under 0.8 cores (modelled) | Each node's claim must still be tested, and its term read. It is a new rule of safety for 3% |
| Workers dial the gateways | 1.4 ms, and no processor time (modelled) | The mailbox servers' writes only move to the workers and gateways, which then have five times the sockets |
| Unix sockets on one machine | 1.2 cores (guessed) | It is a second transport, which faults in the network do not reach |
| Heartbeats go round Raft too | 3% of a worker, by profile | It is more of Raft written twice |
| A frame goes in four calls at once, and not in four turns' | 1.2 ms (modelled) | That gain is only the injected delay's independence. No real store would give it |

## Wrong guesses

- *Prefetching had lost for want of a precise measurement.* We switched it on and off every 37 ms, and it won clearly in a small run. But there fifteen processes share six cores, and all memory is colder than at full size.
  A miss takes 150 to 230 ns, and one of eight together 40. A node has some 70 lines, and needs perhaps a third of them.
- *The gateways' stages grew most in a burst, so more gateways would help.* Each is one more thread, and sends more letters.
- *A core that halts during a nap loses its cache.* Naps in slices of 80 µs changed nothing.
- *Most of a worker's cost is by the turn.* With turns four times as long, it fell by only 18%.
- *TCP's congestion window holds letters back while their reader naps.* It did in 8 samples of 21,500.
