# The front half again

Gateways, mailbox servers and the generator took 11.5 of the 25 busy cores at [the peak](the-peak.md), whose bursts queue for cores. We meant to take a third off them.
**That is missed: they take 7% less,** nearly all of it at the mailbox servers. The generator is now punctual at the peak, which shortens the measured tail.

Waits are in ms, each figure is one run, and no answer was wrong. † marks an invalid run. The trials' switches are not in the history.
*Shared* runs were on a 32-core AMD EPYC VM whose other work had a lower priority, and took 3 to 10 cores. Trust their cores, and hardly their waits. *Quiet* runs had such a VM to themselves. A *burst* run is this, with four crews:

    mayfly bench --routes 2000 --rate 52000 --lifetime 2m --warmup 2s --duration 4s --past 0 --random-kills 0 --echoes 0 --seed 7

## The sum

These ran in turn on a quiet VM. *After* is `896cd649` with only the changes below, and so with four crews. A burst takes 4 of the 17 s.

    mayfly bench --routes 2000 --rate 40000 --lifetime 2m --warmup 5s --duration 17s --past 0 --random-kills 0 --echoes 0.01 --seed 7

| | gateways' cores | mailbox servers' | the generator's | write p50, p99, p99.9 | followers' p99 | the generator's lateness, p99 | stolen cores |
|---|--:|--:|--:|---|--:|--:|--:|
| `896cd649`† | 5.29 | 2.77 | 3.51 | 20.7, 48.1, 66 | 13.4 | 14.0 | 0.3 |
| after | 5.15 | 2.04 | 3.45 | 19.2, 36.4, 50 | 6.1 | 4.8 | 0.1 |
| `896cd649`† | 5.18 | 2.49 | 3.52 | 24.1, 82.4, 120 | 25.5 | 29.3 | 1.4 |
| after | 5.09 | 2.04 | 3.39 | 18.8, 35.6, 51 | 5.9 | 4.2 | 0.1 |

**Most of the gain in waits is the generator's, and not the cluster's:** in the first pair p99 fell by 12, and lateness by 9. The host also took more from the runs before.
The generator's savings below do not add up to a saving here. Its first changes probably made it dearer on a quiet VM, since a thread that gets a core at once takes more turns. That was not traced.
An earlier series on another VM was lost, because its host took 5 to 19 cores.

**The on-sale with both versions of HTTP is still missed.** Quiet runs of 3 or 4 s had a p99 for the usual writes of 84 and 126† with ten gateways, 104† with eight and 98† with thirteen. All were invalid while the crowd came.
Gateways and the generator take 8 cores each there, of which the kernel has two fifths.

**No full run with a fault has been shown valid.** On a quiet VM, before the generator's heap was backed, it was 14† late in 5 s with a storm, and 76† with a stall. No restart was run.

## A server for each crew

A lane made its home on the emptiest of the three servers that it had drawn. With four crews and four servers, the last crew's three lacked the only free one in one cluster of four (calculated).
Two crews then [filled one server](turns.md#crews-and-gateways).

| option | verdict |
|---|---|
| The lane's number modulo the servers | One server more would change every hand, and two lists might share none. |
| Move earlier lanes to make room | It fails when all four lanes lack the same server, once in 64. |
| A fourth server in such a hand | Beckons and spares count on three. |
| **A machine's nth server wins the draw for lane n** | A server's draw still owes nothing to other machines, so lists meet as before. |

On several machines a letter goes by the nearest server of its hand, so the home matters little there.

## Mailbox servers write in rounds

Writes were 53% of a server, at nearly one for each letter. [A nap alone had gained nothing](front.md#before-frames), probably because NATS's writer runs as soon as one reader has woken it.
Now what NATS writes is [gathered](../../mailbox/mailserver/rounds.go), and a busy server sends it every 0.4 ms. A server with under 12,500 writes a second does not nap. Its sockets are ours, so [the scheduler's trace](mailboxes.md#the-runtimes-monitor) is gone.

| shared burst runs | servers' cores | gateways' |
|---|--:|--:|
| before | 2.17 | 4.76 |
| rounds of 0.3 ms, and the gateway's changes below | 1.58 | 4.55 |
| of 0.5 ms | 1.41 | 4.47 |
| and gateways turn every 0.9 ms, for 0.5 | 1.34 | 4.30 |
| of 0.5 ms, with six gateways for eight | 1.48 | 4.22 |
| of 0.3 ms, with six gateways and two servers for four | 1.17 | 4.30 |

The last three were not kept. Longer turns cost a millisecond, and fewer processes leave too little room for a burst or a dead server.
**A quiet VM gains less.** There a core halts during each nap, and a turn costs some 80 µs before its first letter (calculated from runs at 2,000 and 40,000 writes a second).

The letters themselves are as many as before. None of these was built:

| design | why not |
|---|---|
| One letter from a gateway to a whole crew, or from a worker to all its peers | The server delivers as many, and each is four or five times as long. Most of a letter's cost is at its listener. |
| Answers and followers' pages in one letter | They are, when they are for one gateway. But a route's follower is at the writer's gateway one time in eight. |
| Our own NATS client, and our own server | They might save 0.5 and 0.7 cores (modelled from profiles). They would take on TLS, credentials and the protocol from well-kept libraries. |

## The gateway

| change | its part of a gateway's profile, before and after |
|---|---|
| Routes are in a plain map, and the catalog is asked about one only after its list has changed | 4.0% to under 2% |
| Sockets use `recv` and `send`, which skip the file system's layer. Every process gains from this | 1.9% to nothing |
| A call's timer, a group's addresses and a read's first caller are not allocated apart | not timed apart |
| The table of files is sized at the start, so `accept` does not wait for it to grow | not timed |

The rest is flat. A third is the kernel's, and half of that is the one write and one read of each call by HTTP/1.1. The extra read that finds nothing is too cheap to show.

One gateway filled its core at 10,000 writes a second on 200 routes. So there are now two from 100 routes on.

## The generator

| change | what it gained by itself |
|---|---|
| Its threads ask Linux for [slices of 0.1 ms](../../internal/verify/bench/punctual.go) | In shared burst runs 0.6 of its threads waited for a core, for 2.1, and it was 2.1 late at p99, for 4.3. Two later runs, beside more work, had 1.8, and 7.5 and 9 |
| It uses its orders and the history's blocks again | Some 500 to 700 bytes of garbage a try, for about 1,000. With `recv` and `send`, 3.1 cores for 3.4 |
| Its watchers are counted from its own threads | They had been counted from the machine's 32, before the limit was set. So seven of them and three flows kept ten of its eleven threads. In a shared stall it was 23† late, for 154† |
| **Its own threads write and read HTTP/2** | On a quiet VM at 40,000 writes a second, 3.2 cores for 4.0. Writes had 17.0 and 24.6, for 19.3 and 28.7, though the host took a core from the latter. At the on-sale, 7.8 cores for 9.1 |
| It dials 128 connections at a time, for 512 | Not timed apart. In a stall it now opens 37,000 a second, each within 9 ms |
| Its heap is backed before the load begins | In a shared stall it was 9.9 late, for 19.6†. Page faults had been 12% of it |

The fourth [had lost before](the-peak.md#the-generator). But then it had long slices, and by the same miscount eleven watchers.
It has a price. After a stall, four watchers take up to 0.14 s over a round of the backlog, which counts in the cluster's waits.

A stall here is `--rate 40000 --scenario stall --repeat 1 --warmup 1s`, for 3 or 4 s, so the fault is much more of its phase than in a full run.
**These gains are the generator's, and not the cluster's.** It sends the same calls on as many connections, and checks and times them as before.

## What else lost

One shared run at 52,000 writes a second, with three crews, took these in turn for 433 ms each, over 32 s. The machine's busy cores were within 0.4 for all.

| | write p50, p90, p99 |
|---|---|
| **as it is** | 19.4, 25.9, 36.8 |
| short slices for mailbox servers | 19.1, 25.9, 35.2 |
| for them and gateways | 19.5, 26.6, 45.2 |
| for them and shards | 19.4, 27.0, 37.5 |
| rounds of 0.7 ms | 21.0, 28.0, 37.5 |
| gateways turn every 0.9 ms | 20.5, 28.0, 39.5 |
| the generator's naps are halved | 19.4, 26.4, 38.1 |

So 0.3 ms more between rounds costs 1.6 at p50, and the rounds themselves must cost about as much.

## Wrong guesses

- *The generator had three watchers.* The code seemed to say so.
- *The kernel's BBR paces our letters, at a cost.* It is 0.5% of a gateway.
- *Dialling makes the generator late in a stall.* Its flows were later, when the backlog was answered.
