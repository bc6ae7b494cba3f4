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

These runs were over HTTP/1.1; [gateway.md](gateway.md) has HTTP/2, which is now the default. The HTTP client is our own, because the history must hold every try, and so no request may be repeated unasked. `net/http` was not measured.

## The checker

Porcupine searches for an order. Mayfly's answers name theirs, so the checker only verifies one: `go test ./internal/check -run - -bench . -cpu 4` checked 796,000 calls a second, with their log entries.

For several machines, each generator takes whole routes instead of a share of every route. Then a route's history is on one clock, real-time order is checked exactly, and no history crosses the network. The price is that the busiest route cannot be split.

## Wrong guesses

- Idempotency keys came from the seed. A second run with the same seed met its own keys on old sailings, got the first run's answers, and the checker rightly objected. Keys are now always fresh.
- The model replayed an old sailing across a part of the log that it had not read, and raised a false alarm. It now models such a sailing only where the log shows every write.
