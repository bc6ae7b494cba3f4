# A generator and a checker that keep up with 80,000 calls a second

**The problem.** The load generator shares a machine with the cluster, and every millisecond that it is late counts as the cluster's. A 20-minute run at peak leaves 96 million calls to check.

## The generator

It was tried against a server that answers every request after 20 ms, at 40,000 writes/s and as many reads. The machine (32-core AMD EPYC VM) was busy with other work, at a load average of 30 to 100, so the rows show how each design fails and are not a fair race.

| design | commit | decided of 80,000/s | memory | p99 lateness in sending |
|---|---|---|---|---|
| a goroutine for each call, statistics under a mutex | 9f935b8 | 60,000, and in a second run none in time | 1.6 GB | 1.7 s |
| the same, statistics through a channel, 16 dials at a time | not kept | 24,000 to 51,000 | 2.2 to 2.7 GB | 0.1 to 0.4 s |
| waiting calls in a queue, and a bounded set of callers | 527fc5c | 41,000, on the 2.0 cores that it could get | 0.4 GB | 25 ms |

In its best run, at a load average of 30, the third design decided all 80,000 a second on 4.2 cores, with a median wait of 134 ms where the server adds 20. In others it fell behind, while its threads waited for a core about as long as they ran. It mostly cost 40 to 60 µs a call, a quarter of that in the kernel's loopback send. These runs say nothing of a quiet machine; every report prints its lateness.

The first guess, a convoy on the mutex and a burst of dialling, was not the main cause. A profile of the second design showed 27% of its time spent scanning stacks and 11% copying them: each late call was a goroutine, which made the next call later. In the third a waiting call is 16 bytes. That matters most in the overload and storm runs, where calls pile up by design.

These runs were over HTTP/1.1, with a client of our own; [gateway.md](gateway.md) has HTTP/2. The queue and that client are now gone, as the last section tells.

## The checker

Porcupine searches for an order. Mayfly's answers name theirs, so the checker only verifies one: `go test ./internal/verify/check -run - -bench . -cpu 4` checked 796,000 calls a second, with their log entries.

For several machines, each generator takes whole routes instead of a share of every route. Then a route's history is on one clock, real-time order is checked exactly, and no history crosses the network. The price is that the busiest route cannot be split.

## Wrong guesses

- Idempotency keys came from the seed. A second run with the same seed met its own keys on old sailings, got the first run's answers, and the checker rightly objected. Keys are now always fresh.
- The model replayed an old sailing across a part of the log that it had not read, and raised a false alarm. It now models such a sailing only where the log shows every write.

## It flattered

**How we knew.** An outside generator collapsed a cluster that `bench` passed. Then `bench` was shown to report a p99 of 28 ms while it dropped calls, and to print KEPT with two thirds of the writes unanswered. Reading it for more of the same found these. Each now has a test in which the tool objects.

| how it flattered | now |
|---|---|
| A late generator used the rate of the moment at which it got round to a call. So when a phase ended, its backlog vanished uncounted. | The rate is that of the moment when the call was due, and every due call is counted. |
| Lateness was measured before a call queued for a caller, and only printed. | It is measured as each try leaves, and too much makes the phase invalid. |
| A gap was counted in the second in which it ended, and a refusal ended it. | It counts wherever it reaches, and only a decided answer ends it. |
| Refused calls were left out of the percentiles, and so were silent routes in a sweep. | They have waited for ever. The admitted have percentiles of their own. |
| "Back to normal" was any three quiet seconds, even with no calls in them, or a relapse after. | The rest of the phase must be normal too. |
| A try that found no connection was not in the history, and a dead gateway was routed round in silence. | Both are recorded. |
| A missing reading of the cluster cost 0.00 cores, and one part of four passed for a run. | The first is unknown, and the second invalid. |
| A server too busy to tell its counters seemed to have done nothing lately. | The admin port names it, and the report doubts the counts. |
| The checker called a promise kept whenever it found no violation. | NOT CHECKED is a third verdict. |
| `chaos` kept all five promises when every fault was skipped, or when it was cut short. | It fails. |
| Old calls drew from 800 log entries, so they were soon all in the cache. | They range over the whole past. |

**Refusals and the verdict.** A write that was only ever refused is no proof of anything, so it counts as unanswered. But in an overload customers must give up, or no cluster could be normal 5 s after three times its load. The history marks such a refusal as final, so `mayfly check` on the file agrees with `bench`.

**The past is grown through the API.** Writing it into the store is quicker, but that needs the stored format of the build under test, and leaves the checker to take the first answer about each booking on trust. Growing it works on any build, and puts every booking in the history. One route takes 84 s to reach 200 MB. A past that is already there is learned by reading its whole log.

## No ceiling, and a library's HTTP/1.1

One goroutine started every call, which topped out near 105,000 a second. Now each 30,000 calls a second get a lane: a Poisson process with its own HTTP/2 connections. A call moves on by callbacks and timers, so a waiting one has no stack, and the queue of callers is gone. That queue had also closed the loop: once its callers were all waiting, a slow cluster was offered less.

HTTP/1.1 is fasthttp's client, which the gateway already depends on, with its retries turned off. It needs a goroutine and a connection for each try. When no connection is free the try takes HTTP/2 and is counted, because making it wait would close the loop again.

These runs were on the 32-core VM while other work kept it at a load average of 22 to 69. They give the generator's cost, and say nothing of how punctual it is on a quiet machine. The cluster was a cheap one:

    bin/mayfly bench --routes 200 --replicas 1 --nodes-per-worker 25 --shards 5 --gateways 4 \
        --rate 40000 --past 10kB --random-kills 0 --warmup 4s --duration 10s

| run | calls/s offered | cores | memory | lateness, p99 | |
|---|--:|--:|--:|--:|---|
| with no bound on dials, 6 s of warm-up | 82,500 | 2.8 | 487 MB | 1,090 ms | invalid |
| with 64 dials at a time, for 16 s | 86,000 | 2.7 | 585 MB | 606 ms | invalid |
| the same, a minute later | 80,000 | 3.2 | 216 MB | 7.4 ms | valid |
| `--scenario overload --multiple 3`; it got 3 cores and waited for 12 | 271,000 | 3.2 | 829 MB | 10 s | invalid |
| `--http 2 --give-up 1 --rate 130000`, at ten routes with a 500 ms store | 260,000 | 4.1 | 582 MB | 1,262 ms | invalid, but it kept pace |
| 2,000 routes, 286 nodes a worker, the default past, for 30 s | 83,000 | 3.1 | 784 MB | 114 ms | invalid |
| five more at 2,000 routes, in which it waited for 3.4 to 4.1 cores | 83,000 | 1.7 to 2.2 | up to 2.6 GB; 8 with ballast | 1.3 to 10 s | invalid |

No run has yet shown it punctual at three times the peak. A try costs 33 to 40 µs when half use HTTP/1.1, nearly a third of that in the kernel, and 16 µs over HTTP/2 alone. Retries multiply it: if a cluster decides 160,000 of 240,000 calls a second, three tries each make about 520,000, which needs some 17 cores (modelled). That takes generators on other machines.

A wrong guess: the first run's stall was put down to a burst of dialling, which was 7% of its profile. Dials were bounded and the next run was late all the same. Its threads were waiting for cores, which the report now shows.

**Collections.** With `GOGC` at 300 the generator collected every 3 to 5 s, and was late each time. A ballast of 4 GB made that rare, but the runtime zeroed it, and the process took 8 GB. So the generator turned the collector off, and asked for a collection after 20 s of garbage, or 2 GB. At 2,000 routes and 12,000 writes/s, one run each:

| | collections in 30 s | lateness, p99 | memory | cores busy on the machine |
|---|--:|--:|--:|--:|
| `GOGC` 300 | 6 | 9.0 ms | 300 MB | 24 |
| asked for | 1 | 2.6 ms | 890 MB | 17 |

The machine was calmer for the second, so the two do not compare. Within that run, the second with the collection had a p99 of 21 ms, and nearly all the others 1 to 4.

**The collections still showed.** At the peak, every 22 s, the generator was 20 to 60 ms late. `GODEBUG=gctrace=1` gave the cause: two thirds of the marking was
done as assists. Go makes each goroutine that allocates during a collection mark 64 kB first, and thousands of HTTP/1.1 exchanges did, on every core.
Now those goroutines, and the retries' timers, allocate nothing, and hand their work to eight clerks. These runs were on the 32-core VM, beside other work, at 2,000 routes of one node,
with two collections each unless a row says more:

| | writes/s | cores busy | assists, ms | lateness p99 in those seconds, ms |
|---|--:|--:|--:|--:|
| before | 40,000 | 9 | 81, 77 | 17.5, 15.0 |
| 32 cores lent to each collection (not kept) | 40,000 | 17 | 148, 833 | 38, 39 |
| before, with a 100 ms store; two runs | 8,000 | 17 to 20 | 45, 33; 5, 38 | 18.7, 2.0; 1.1, 19.5 |
| clerks, beside those runs | 8,000 | 16 to 20 | 0, 1; 3, 1 | 3.2, 1.2; 1.6, 5.2 |
| clerks | 40,000 | 23 | 64, 81 | 14.4; the second was lost among other delays |
| clerks, and a collection after 150 MB; the first eight of ten | 40,000 | 22 | 1 to 17, mostly 2 | 1.0 to 5.6 |
| clerks, and after 300 MB, as it is now; twelve | 40,000 | 24 | 1 to 48, mostly 3 | not to be told from other seconds, which had up to 77 |

So clerks were not enough, and making collections rare had been a wrong guess: with 2 GB of garbage, the few goroutines that still allocate were held up as before.
We did not find why. The generator now takes about 520 MB at the peak, where it took 2.3 GB. The run with 150 MB fell 180 ms behind in its last burst, and four
other runs collapsed, with and without clerks, while they waited for cores. Neither the peak nor three times it has been run on a quiet machine since.

## Followers, and slow parts

A follower's pages could be recorded in full, but then each entry would be in the history twice, and the final reading of the log would fill the follower's gaps. A page is
recorded as its bounds, a count and a digest, and the checker works out the same from the final log.

A process is made slow by the agent on its own machine. From the generator, each stop and each wake would be a call of the admin port, whose delay under load
would blur the 60 ms. When everything is slow, new workers are made slow too, or replacing one would be a cure and not a flap.

## What the tail rests on

`--store-serial` and `--store-together` are made in the shard, so they need nothing of the nodes. A plain queue for each node's writes would never drain, since a busy node writes more often than once a mean delay. So the writes that wait share the next delay, which is the peers' rule of group commit. Table writes wait in the same line. At first a multi-call escaped the rule, so it did nothing to shared workers; now each part waits in its own node's line. With `bin/mayfly bench --routes 10 --shards 5 --rate 1000 --random-kills 0 --max-lag 200ms`, on the busy machine, write p50 and p99 were:

| | at a load average of about 40 | of about 60 |
|---|--:|--:|
| neither | 16.5, 36.1 | 25.1, 95.2 |
| `--store-serial` | 30.3, 77.8 | 36.4, 113.2 |
| `--store-together` | 16.6, 74.2 | 20.6, 84.0 |

## On two cores

`make test` failed two runs of three on a small machine. While a cluster restarts no connection is open, so a burst of retries at its dead port counted as
the generator running out of connections. Now a try counts as spilled only if its server is not known to be down. Excusing every try at a server with no
open connection was simpler, but would hide a real shortage in a first burst.

The other cause seemed to be that Go runs a package for each core, and a test for each core within it: sixteen clusters on four cores. Below 16 cores the
packages now take turns. No limit was changed. `taskset -c 28-29 make test` then passed in 20 min 40 s, in one run with a warm build cache on a busy 32-core AMD EPYC VM.
