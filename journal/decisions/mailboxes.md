# Independent mailbox servers, three to a lane

**Problem.** Losing any one mailbox server must stop no route, whether it is killed,
stopped or cut off, and a slow one must go unnoticed. There are 10,000 workers, each pays for every wake-up, and no
all-to-all traffic may stand in the way of 1,000 machines.

## Options

| arrangement | verdict |
|---|---|
| One NATS cluster, with clients that reconnect | Not built. Its servers form a full mesh and all learn every subscription, 17 new ones a second. A client that has lost its server hears nothing until it has noticed, so even idle listeners would have to probe. |
| Every letter through both of two servers | Not built. It fails over in no time, but doubles the wake-ups, and those are the cost (below). |
| **Listen on several, send by one** | Only a sender has to notice a failure, and only while it is sending. The other connections are silent. |

A subject names the server that it was posted to, so the same code
works when the servers happen to be members of someone's cluster, with no switch.
Until 342b8e9 a lane had two: a primary, which was its number modulo the servers, and a secondary.

A sender probes a server that has said nothing for three letters and 100 ms, and passes it
over if the answer takes 250 ms. Letters sent during the probe are then sent again. A line
that gets answers is never probed, and an idle one has no timer: TCP keep-alives, which do
not wake the process, find a server whose machine has gone.

## Measured

On a 32-core AMD EPYC VM that other work kept at a load of 45 to 80, so the figures are
for comparing only. One run each of `mayfly up --routes 20 --random-kills 0` and `mayfly
bench --admin 127.0.0.1:8081 --rate 500 --duration 18s`, at 1b0b339, with one of the two
servers signalled after 7 s:

| fault | longest gap on a route | write p99.9 | elections | workers replaced |
|---|---|---|---|---|
| none | 95 ms | 80 ms | 0 | 0 |
| SIGKILL | 122 ms | 119 ms | 0 | 0 |
| SIGSTOP for 8 s | 396 ms | 369 ms | 0 | 0 |

CPU time for a letter, from a throw-away probe on the same machine: 20 groups of five
processes, a leader writing 200 bytes to four followers who each answer. The rows at
20,000 are medians of three alternating runs, and the others single runs.

| letters offered a second | server's GOMAXPROCS | in the server | in the workers |
|---|---|---|---|
| 20,000 | 32 | 74 µs | 66 µs |
| 20,000 | 2 | 50 µs | 67 µs |
| 20,000 | **1** | **41 µs** | 69 µs |
| 60,000 | 1 | 15 µs | 37 µs |
| 100,000 | 1 | 10 µs | 25 µs |

Two thirds of it is the kernel's, and half of that is switching and waking threads. At
60,000 the server's one core is nearly full, and letters get cheaper only because they
queue. So a server has one core, and more mail calls for more servers.

## The runtime's monitor

A fifth of a server's time was Go's monitor thread, and waking it was more: it sleeps whenever the server is idle, and each
system call after that wakes it. Our own sockets avoid this ([wake-ups.md](wake-ups.md)), but NATS accepts its own. The monitor never sleeps like that while the
scheduler is being traced, so `up` starts a mailbox server with a trace of one line in 23 days. Two servers went from 0.35 cores to 0.25 at
20,000 calls a second ([gateway.md](gateway.md#plain-http11-needs-no-server)), with no change in the wait. If a later Go drops this behaviour, only the saving goes.

A nap in the server would save more, and a booking would wait for it four times. A small server of our own would too, and is not our idea to own. Neither was built then. [Rounds](front-again.md#mailbox-servers-write-in-rounds) have since replaced the trace.

## A slow server

One server that was stopped for 60 ms in every 80 made write p99 four times as long, because a sender left it only when a probe took 250 ms.

| option | verdict |
|---|---|
| Every worker times its lines | Not built. It wakes 10,000 idle processes, and each has few samples. |
| Reach each follower by another server, and let the quorum hide one | Not built. The two hops between gateway and leader have no quorum. |
| Send by the slow server and by another | Not built. It doubles the wake-ups, and takes no load off a server that is slow because it is loaded. |
| **Gateways and keepers ping, and their letters carry the choice** | Workers have no timer. The advice arrives with the very request that needs it. |

A process that listens on every lane pings all servers in one round, at a random moment, and only while it is sending: at most 20 rounds a second, and 4 with 200 servers.
A server that is `health.Slower` than the median is spared a share of its lanes, which rises with its delay and falls over a minute. So one rule serves a sick server,
which is empty in a second, and a loaded one, which gives up lanes until it is as quick as the rest. All gateways shed the same lanes first, each to its own second choice.
The loaded case, and 200 servers, have been seen only on made-up time ([lane_test.go](../../mailbox/natsbox/lane_test.go)).

All figures are single runs on a 32-core VM that other work kept at a load of 20 to 70. Write p99 in ms, before and from 5 s after the fault began, with
`mayfly bench --scenario stutter-mailbox --past 0 --mailboxes 4`:

| | two to a lane | now |
|---|---|---|
| one node a worker, `--routes 60 --rate 1500` | 29 → **127** | 34 → 28; 42 → 54 |
| `--routes 100 --rate 2000` | 31 → **8,454** | 73 → 31; 39 → 60; 114 → 225 in a run that was invalid for want of cores |
| the same with `--nodes-per-worker 34` | 39 → **143** | 38 → 38; with three servers 37 → 40 |

The other work moves those figures a great deal. So we also counted letters, on a cluster of four ordinary NATS servers in a network namespace, at 342b8e9:

| the busiest server | its share of the letters was 0% after | mean of each second's p99 |
|---|--:|---|
| stutters; 100 routes, 2,000 writes/s | 1 s | 29 → 33 |
| sends 60 ms late, through a proxy; 40 routes, 800 writes/s | 1 s | 40 → 32 |
| loses 5% of the packets that it sends, by nftables; likewise | 4 s | 41 → 31 |

At 2,000 writes/s with loss, and a load of 120 to 150, the cluster fell seconds behind both before and after the change. So did a run at ef5b565 that got under four
cores, before any fault. There lines went silent, and letters were copied until there were 1.5 for each message, where 0.85 is usual. Starved on two cores, both builds carried the same.
Two runs with loss at ef5b565, both invalid for want of cores, left the server after 4 s and **8 s**.

Loss is the hard fault to see. These are the seconds until a lossy server was empty, in eight trials each, at a load of 90 to 190:

| pings go by | 200 letters/s on the line | 1,000 | 5,000 |
|---|---|---|---|
| the mail's line | 1.0 to **over 15** | 0.5 to 4.1 | 0.6 to 4.1 |
| a line of their own (342b8e9; 16 trials) | 0.8 to 9.1 | 0.8 to 8.6 | 0.5 to 9.1 |
| **both** | 0.9 to 3.2 | 0.7 to 2.6 | 0.5 to 2.1 |

On made-up time, with one ping in ten lost, **the aim of 5 s is missed** in 3, 2 and 7 seeds of 100 with 2, 4 and 27 servers, by up to 4.5 s. With 200 servers, which
are pinged only four times a second, it is missed in 67, and lanes often come back while the loss lasts. That model pings by one line.

We had guessed that a busy line would hide loss best, and it is the half-busy one that does.

Comparing like with like was wrong too. When all servers lost packets, on made-up time, each was three times slower than the median in its turn, and 97% of the lanes were away from home.
Now a part of the others' longest delay counts in a server's favour. With two servers, 4% of the lanes still move in a minute of that, and 14% in its first 5 s.
In `stutter-all`, on real processes, no server was named as avoided.

## Which servers

| option | verdict |
|---|---|
| the lane's number modulo the servers | Even, but one server more changes every lane, and workers keep their list for ten minutes. |
| the same, with the former list kept for ten minutes | Not built. A new machine knows no former list. |
| rendezvous hashing | Not built alone. It puts two of three busy crews on one of three servers seven times in nine. |
| **three by rendezvous hashing; the lanes take turns, and each picks the emptiest** | With 2,000 lanes no server is more than three from the mean. Second choices are less even than by the modulus: 79 to 118 lanes for a pair of six servers, where each had 100. Crews 1 to 3 always get a server each. |

The three are in different zones, and then on different machines, as far as there are any. A process that has fewer than two of them up goes on down the order, so any two
servers keep every lane open. Each letter lists the servers by which its sender hears. A server that is missing from somebody's older list is then like one that
they cannot reach, and the detour deals with both. A process that has not yet heard a lane sends by all three.

The third connection costs about 60 KB in its server, and nothing that we could measure in a worker. With 60 idle routes and four servers, the cluster took 0.26 cores and
806 letters a second before, and 0.26 and 813 at 342b8e9. A fourth would allow three servers to change at once, and no more.

## What was wrong at first

- **The client library looked like the thing to replace.** The probe with a bare socket in
  place of `nats.go` was no cheaper. The library stays, with two things taken from it. It
  writes, and reconnects, while holding the lock that `Publish` needs, so a stopped server
  would stop the sender: hence a socket whose writes never wait, and our own redialling.
- **Failover by the sender alone is not enough.** A leader that alone has lost the primary
  is heard through the secondary, and hears nothing. So its letters ask for replies by the
  same detour. One hop would be worse than none: the leader would keep its followers, and
  still not hear the gateway. The request is therefore passed on once more
  (`TestDetourReachesWhoeverIsCutOff`).
- **The detour took only the secondary,** and so cut off whoever had lost that one. It now takes both
  ([lasting-faults.md](lasting-faults.md#the-gaps-after-a-partition)).

## Limits

Two lists of servers must share one in every lane's three, so `up` takes at most two changes in a worker's lifetime. A worker that alone has lost all three of a lane's
servers is deaf on it, and is replaced. A gateway or keeper has another call the workers to a spare, if there is one that can, and a keeper tells the workers that it starts ([M7](../bugs/m7-deaf-on-a-lane.md)). A gateway that is itself held up for tens of milliseconds cannot tell which server stutters.
A letter sent in the 100 ms before a stopped server is doubted is lost, like any
that the contract allows to be.
