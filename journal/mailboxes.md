# Two independent mailbox servers for each lane

**Problem.** Losing any one mailbox server must stop no route, whether it is killed,
stopped or cut off. There are 10,000 workers, each pays for every wake-up, and no
all-to-all traffic may stand in the way of 1,000 machines.

## Options

| arrangement | verdict |
|---|---|
| One NATS cluster, with clients that reconnect | Not built. Its servers form a full mesh and all learn every subscription, 17 new ones a second. A client that has lost its server hears nothing until it has noticed, so even idle listeners would have to probe. |
| Every letter through both of two servers | Not built. It fails over in no time, but doubles the wake-ups, and those are the cost (below). |
| **Listen on two, send by one** | Only a sender has to notice a failure, and only while it is sending. The second connection is silent. |

A lane's primary is its number modulo the servers, and its secondary is one of the others,
on another machine. A subject names the server that it was posted to, so the same code
works when the servers happen to be members of someone's cluster, with no switch.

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

A nap in the server would save more, and a booking would wait for it four times. A small server of our own would too, and is not our idea to own. Neither was built.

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

Everyone must have the same list of servers, so it changes only while the cluster is
stopped. A letter sent in the 100 ms before a stopped server is doubted is lost, like any
that the contract allows to be.
