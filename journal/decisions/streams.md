# Streams

**The problem.** Mayfly called itself a replicated log, and nobody could append a byte to it without writing a state machine in Go. We took the Durable Streams protocol
because it has clients in many languages and a test suite of its own. The machine uses only the `Tx` that any user gets, so it also tests the library.

## A scope for each group, not for each stream

The first sketch made each stream a scope. That gives nothing here: `Retire` is final and the protocol lets a path be used again, a scope's name is 128 bytes, and the directory cannot
unlist. It also costs a command, a receipt and a row of history for every append, since no command spans two scopes. With one scope, a gateway joins the appends that wait for a group into
one command, and a list is a `Scan`. The price is that one cold stream holds up its batch for a fetch, and that a leader cannot filter the history by stream.

## Offsets

The suite hard-codes `0000000000000000_0000000000000000` as the start. The sketch put the append's index first and the byte position second, so a fork had to live in its source's group
for its offsets to go on rising, with a pointer at its own name. With the position first, the order rests on that alone, and the index is only a check. So a fork lives where its name hashes.

The check is free. A chunk's key is the position at which it ends, so a read's scan begins at the chunk that vouches for its offset. Indexes leap at a restore, so an offset of a lost history
meets another index there, and is refused. The same comparison keeps a fork from reading what its restored source has appended since.

Pages end only between appends. We first meant to cut JSON at messages and text at characters. One rule covers both, and the gateway joins an append that is longer than an answer.

## Long appends

A letter holds 1 MiB, and the stock producer sends batches of *over* 1 MiB: it flushes once that much is waiting. So a long append is staged in parts, and one command then takes them.

| | for | against |
|---|---|---|
| the last command points at the parts | any size, and the bytes are written once | a second kind of row for reads, trims and deletions to know; a trim must find each upload |
| **the last command moves them** | one kind of row | written twice; a command writes 2 MiB at most, so the limit is 2,000,000 bytes |

Only the second was built. A timer frees the parts of an upload that is never taken.

## Forks

No command spans two groups. A fork is a claim in its own group, a pin in its source's, and then a creation that takes the claim. A claim that has lapsed can never be taken, and a fork
that ends leaves a lapsed claim. So there is one kind of chore, and any gateway can do it. Gateways sweep only the groups that they call anyway, or all of them when they answer 410.
A pin that arrives after its claim was swept would keep a deleted source for good. Commands expire after one minute and claims after two, so that takes two groups' clocks a minute apart.

## What the protocol leaves open

- **A long poll waits 3 s.** Two cases of the suite wait for its timeout within their runner's five seconds.
- **Reads are `no-cache`,** where the protocol suggests a minute. A cached page at the tail would be a stale read.
- **A producer's repeat gets 204 on a closed stream,** whichever append it repeats. The protocol gives that only to the closing one, and 409 to the rest, which would say that a saved append was refused.
- **A trim is a `PATCH`.** As a `DELETE` with a parameter, one typing mistake would delete the stream.
- **The gateway repeats a command while its group is busy.** The stock producer gives up at the first 429.
- **Web pages of other sites need the token.** Without one the gateway is on loopback, where a wildcard origin would let any site read its visitor's streams.

## The suite

All 250 core cases and the 82 on forks passed at the first run, in 77 s, with the usual store delay and the runner's own limits. The slowest case that does not sleep took 3.8 s of its five.
Those make a random number of calls in a row, so CI gives each case a minute.

## Speed

[The figures](../measurements/figures-up-to-0.3.0.md#streams) miss two goals. An append costs about 70 µs in a gateway and 220 µs in the whole cluster at 75,000 a second, so 100,000 needs 22 cores and 3 more for the generator.
The disk gives out first. 256 bytes become 10 kB there, which is eight copies on each of five nodes: the log, the history, and a table with its merges. That would be 1 GB/s. With the data in memory the rate is met, at a p99 of 107 ms.

**Shared commands gain less than we guessed.** We built the alternative by having `exchange.write` send every op alone, and did not commit that one line. At 10,000 appends a second on one stream, in two rough runs each:

| | cores: gateway, workers, all | p50 in ms |
|---|---|---|
| **shared commands** | 0.38, 0.60, 1.55 | 19, 24 |
| a command for each append | 0.46, 0.69, 1.75 | 27, 28 |

We had expected the cost of a command to dominate. In a profile at 8,000 a second the machine itself was a twelfth of the workers' time, and the rest was mostly moving bytes. In the gateway, growing each handler's stack was about 30% of the handler.

**One stream stops near 18,000 a second with cores to spare.** Our guess is that the leader refuses commands once 2 MiB of log awaits a snapshot, which is a third of a second here, and that a refused batch then loses to newer ones.
We tried a backoff of 40 ms in place of a second, and a limit of 6 MiB. Both ran on a machine that other work had filled, showed no gain there, and were dropped. The guess was [wrong](appends.md).

**Not tried:** a disk of their own, without which their tables delay the bookings' syncs, as far as we can tell.
