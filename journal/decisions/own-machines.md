# Users' own state machines

Mayfly called itself a library for any state machine, but only Ferrybook's had HTTP or ran on Lambda. A user's program ended at once under
Lambda's emulator, which answered 502. A user's tests needed a fake `Tx`, which had no limits and broke whenever `Tx` gained a method.

## Lambda: one `Main`, or two

The best manual has one `Main` that works everywhere. But a function goes to DynamoDB directly, and so links the AWS SDK. Ferrybook's worker, both ways, one run of each with no payload:

| | file | resident | packages' `init` |
|---|---|---|---|
| without the SDK | 15 MB | 10.8 MB | 1.7 ms |
| with it | 39 MB | 22.4 MB | 5.2 ms |

Every worker and every library client would pay that, on Lambda or not. So there is `mayflylambda.Main`. It also runs under a launcher, so that a user needs
only one program. `mayfly.Main` names it when it finds itself on Lambda.

Trying it as a new user showed two more gaps. AWS's emulator is one environment, and a cluster needs ten, so only our tests could run one: `awstest/emulate` now lends users
the same front. And the console's empty test event was told that its keeper was too old.

## HTTP: bytes, or an envelope

An envelope such as `{"index":1,"answer":"…"}` needs no headers. But it makes every client decode twice, and `curl … | jq` fails on a machine that speaks JSON.
So a call's body is the command, the answer's body is the answer, and its index and time are headers. Nothing is guessed from `Content-Type`, since
`curl -d` calls JSON a form. For the same reason JSON is not made canonical: the machine sees the bytes, so other bytes are another command.

The history has to be a list. It gives text as a string, and other bytes in base64 under another name, so that neither is ever mistaken for the other.

The first draft was a plain handler. It would have repeated the checks of keys, queries and conditions, and the live page would have shown no writes, since
only parsed calls are timed. The calls are now endpoints like Ferrybook's, which name no machine. They do not reach a machine that has endpoints of its own.

A rough check, with the whole cluster and its generator on two cores of a busy machine: `examples/kv` on four routes that share workers, the usual store delay,
a lifetime of 15 s, and ten workers killed. Puts came open-loop for 10 s over HTTP/2. Each was then found once in the history, and each key had its last value.

| puts a second | value | p50 | p99 | 429s, all retried |
|---|---|---|---|---|
| 1,000 | 256 bytes | 22 ms | 73 ms | 0 |
| 1,000 | 2,560 bytes | 71 ms | 329 ms | 210 |
| 30 | 120,000 bytes | 120 ms | 2,167 ms | 111 |

That shows right answers, and not speed. It has not been run on a quiet machine.

## Catching a machine that is not deterministic

The obvious test kills the leader, and lets its successor compare digests. That runs each command once more, and only if no snapshot covers it. It misses the commonest mistakes:

| mistake | one replay | rehearsals |
|---|---|---|
| the order of a map of two keys | caught one time in eight | 64 more runs |
| `time.Now().Unix()` in a value | caught only if a second has passed | one run in a `synctest` bubble, where it is the year 2000 |
| a map in the machine's fields | missed, since the replay fills it again | a new machine is compared with the worker's own |

The first row is worked out from how Go starts the walk of a small map, and the tests show the other column. A rehearsal runs on the real `Tx`, which is then
taken back. So one wrapper serves the group and the cluster, and the failure names the command, the key and both values. The price is that tests give a function
that makes the machine. With one shared value, state in a field would look the same in every run.
A small write to a group takes 0.15 ms with its rehearsals (`BenchmarkAGroupsWrite`).

`synctest.Test` panics on a test that is cleaning up, in a goroutine where nothing can recover. A cluster's workers still run then. So the bubble gets a `testing.T` of its own.

## The cluster in a test

| option | |
|---|---|
| run `mayfly up` and the user's program | Real kills, and it would catch a package's variables. But it needs Linux and two builds, `go test` would cache a pass after the program had changed, and coverage and debuggers stop working. Not built. |
| real shard servers on goroutines | Built, and it failed: on two cores a first write took over 100 s. A shard's loop keeps its processor while it sleeps, which is right only in a process of its own. |
| **shards in memory; a real mailbox server, keeper, gateway and workers** | A first write after 1.6 s. |

Kills go round a group's three workers, 750 ms apart. Any faster, and the keeper would take them for a crash loop and slow its launches. It does so anyway after
several calls of `KillWorkers`, so a group that lacks a worker is spared.
