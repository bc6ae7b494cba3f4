# A gateway for any application

## The problem

The gateway lived in Ferrybook, though twelve of its sixteen files never named the ledger. A second application would have had to copy
two HTTP fast paths, the admission control and the following of logs.

## The seam

`internal/gateway` takes a list of endpoints. Each is a command or query (`Parse`), a log (`Entry`) or a public document, and names the
state machine that its groups must run. `ferrybook/api` is one such list.

An `http.Handler` was not tried as the seam: the fast paths answer by callback, with no goroutine, and [gateway.md](gateway.md) has what that saves.

The choice was how an answer gets at the parsed command, which the ledger needs to decode its outcome. We timed one hold through
routing, parsing, admission and rendering, with a courier that answers at once and no network. Five runs each, in turn, on two cores of a busy machine:

| design | µs a hold | allocations | bytes |
|---|---|---|---|
| the ledger's command is a field of the call (`cb00b65`) | 4.74 to 4.92 | 8 | 216 |
| `Render` decodes the sent bytes again (`9015997`) | 5.46 to 5.53 | 11 | 264 |
| **`Parse` returns a closure that renders** | 5.09 to 5.39 | 9 | 344 |

The closure won. Generality still costs about 0.4 µs a hold. `BenchmarkServe`, which has the system calls too, could hardly tell even the slower
design from the old code: 35.4 to 39.8 µs against 35.2 to 36.0 over HTTP/1.1, and 23.9 to 25.0 against 22.5 to 25.0 over HTTP/2.

## What a call does not take

Reads ignored unknown query parameters, on the ground that people defeat caches with them. So `/log?after=100` began at index 1, and a follower
replayed the whole log in silence. An endpoint now lists its parameters, and the gateway refuses the rest before the application sees them.

`If-Match` was ignored too, so a write that its sender had made conditional always took effect. It is now a 400, as are `If-Unmodified-Since`
and a write's `If-None-Match`. A read's `If-None-Match` and `If-Modified-Since` pass, since a full answer satisfies them.
Keys stay opaque: `"k"` and `k` are two keys.

A JSON body may begin with a byte-order mark.
