# A new user's trial of the manual, streams and own machines

A tester who had written none of this first followed the manual without reading code. It then read the code, and tried to break it on real processes. Everything ran on two cores of a busy machine, so no time here is a figure.

## By the manual alone

`make run`, the README's calls, five machines with tokens and TLS in network namespaces, a disk's replacement, and a backup and its restore all worked at the first try.
Three clients sold 1,060 seats through the replacement and the backup. None was lost or sold twice. After the restore, all 1,002 from before the backup were there, and 56 of the 58 later ones were gone, as the manual says.
The live page's buttons, `make test` and the systemd unit were not tried.

## What was found

| what showed | what was done |
|---|---|
| 500 followers of one 2 MB append took a gateway from 62 MB to 2,124 MB. A group may have 16,384. | See below. The same run now peaks at 63 MB, and 3,000 followers at 210 MB. |
| The manual's Node example stopped appending when a gateway died, since the stock producer repeats nothing. Run twice, such a program had its second append taken for a repeat. | The example has a `fetch` that retries, `onError` and a fresh name. The client's own `createFetchWithBackoff` throws at a 409, which the producer must see. |
| `mayfly append --at` missed another writer's append if its own answer was lost. A producer's repeat is told the stream's present end. | With `--at` it sends keys, whose repeats are told their own end. |
| `mayflytest` passed a machine that compared `time.Now` with a deadline, because its other clock was only in the past. | It also runs each call in the future. |
| A call in the clear to a gateway with TLS was hung up on. Commands tried for 15 or 30 s, and then said `EOF`. | The gateway answers 400 with the cause. Commands name `SSL_CERT_FILE` and `MAYFLY_TOKEN` when those are missing. |
| A fork that is lost keeps its source for good. | Mended: [Z90](../bugs/z90-a-lost-fork-keeps-its-source.md). |
| Over HTTP/2, a body of 30 MB gets a reset and no 413. | Only written down. The server answers whole requests, and discards 16 MiB at most. |

**Readers of a long append.** Each had fetched its own copy, and encoded a second. They now share one fetch, and encode 64 KiB at a time. In the test, sharing is what takes a reader from 2 MB to under 256 KiB; the pieces were not measured alone.
A budget of bytes for all readers was considered and not built: a few slow readers would hold it, and the leader would still send each copy. So readers of different long appends still hold one each.

## What held

- **Faults.** In two runs, of 120 and 200 s, leaders, other workers, gateways, shards and mailbox servers were killed or paused 75 times. Clients gave up on some calls after 150 ms and repeated them.
  No append was lost, repeated or reordered among 8,658 by producers, keys and `If-Match`, nor in a pipe of `append` and `tail`. No `HEAD` was stale, and no deleted stream came back in 695 rounds of forks.
  None of 4,202 commands with IDs that expired within 1.5 s took effect twice, or after its 410. Each of 2,800 timers fired once unless it was stopped, and none early. 1,478 fills and range deletions matched a model.
  The second run had the fixes above, and the stock client with the manual's `retrying` followed by long polls.
- **Timers.** 5,000 that fell due as all five workers were killed fired once each. Twenty that set themselves again at once did not hold up commands.
- **Going back.** After a restore, and after an accepted loss, lost offsets were refused, lost keys were forgotten with their effects, and waiting timers fired once. A route that was deleted and made again had none of its old timers.
- **Room.** 901 MB of records, nearly all deleted, trimmed or expired, fell to 1 MB within two minutes, with `--log-retention 1m`.
- **Memory.** Under 600 callers with commands of 128 KiB, commands that wrote 2 MB, and answers of 250 kB, no gateway passed 290 MB and no worker 160 MB. The excess got 429 or 504.
- **Lambda.** `examples/kv`, copied to a module of its own, made 2,503 swaps with none lost through two lifetimes under the emulator, beside a stream.
- **`mayflytest`** raised no false alarm on 11 sound machines. It still misses the process's ID and the time zone. A machine that panics by chance fails its calls, but not the test.
- **Files** with byte-order marks, Windows line ends and the like gave the expected messages or bytes. Those that are not JSON were refused with the cause.
