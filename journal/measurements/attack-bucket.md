# An independent check of the store in a bucket

A model tester who had not written the store attacked it on real processes. They ran against versitygw, behind a proxy that could meddle with each request. The cores were shared, and often starved.

**No answer was wrong in any run, and no acknowledged write was lost.** The runs found [QN1](../bugs/qn1-a-shard-came-back-late-from-a-rival.md) and [QN2](../bugs/qn2-damage-in-a-bucket-stopped-a-machine.md), and traced [QH2](../bugs/qh2-a-crowded-restart-on-a-bucket-is-late.md).
Reading the code found [QN3](../bugs/qn3-one-lost-answer-stalled-a-takeover.md) and [QN4](../bugs/qn4-a-restart-forgot-that-the-bucket-had-gone-back.md).

## Faults under load

[The independent checker](independent-check.md) recorded every try, and judged it against a model of the ledger. Each run ended with a backup under load, and its restore into another prefix. It was given these faults, for all five shards or for two:

- The bucket is slow before or after it acts, throttles, denies, drops connections, is silent, is paused, or crashes.
- It stores, and then fails or never answers. It fails, and acts up to 40 s later, deletes included. It acts twice, a minute apart.
- Other processes take the shards over, write, and collect, while the owners run or are paused.
- It goes back by 10 s, and shards and machines then restart. No route decided a write until the right objects were put back. It loses the slots since the last checkpoint.

| run | code | faults | tries | late |
|---|---|--:|--:|---|
| five machines, with kills, and empty and old folders | before the fixes | 25 | 70,726 | 6.2 s, by QN1 |
| nine machines, with sleep, healing, drains and joins | before | 39 | 55,297 | 5.3 s, by QN1 |
| five machines | with QN1 to QN3 fixed | 14 | 21,300 | 14.4 s after rivals, with two calls that took 11 s to time out and a watcher that was silent for 5 s. The load average was 400, and a cluster on disks beside it took 10.4 s to restart. |
| the same faults and three more | with QN4 fixed too | 17 | 25,651 | none, at a load average near 200; the latest was 4.9 s, after rivals |

`mayfly chaos` ran journeys, sleep, stale leaders and kills on 12 MB of routes, while 15% of requests were throttled, lost their answers or landed late. Its 24,206 writes were kept. It skips `back-up` and `run-a-copy` on any outside store.

**Two whole clusters.** A lone machine was paused, and a copy of its folder was started on the same prefix with `--cluster-id`. Both then ran, and the copy was paused twice, while customers fought for the same seats at both. Of 938 holds, none was granted twice or lost, and no read was stale.

**Erasure.** That route was then deleted, and every process was killed 10 s later. Its details had left the server's files 45 s after the deletion.

## Bad input

`init` refused a bucket that is missing or keeps versions, four malformed URLs, a closed port, TLS to a plain server, missing or wrong credentials and regions, a web server, and missing rights to list or delete. Each took under 4 s, but a server that never answers took 34 s.
It passes over `S3://`, as over any store that is not a bucket.

`up` refused a folder with no `--store`, a stranger's prefix, and one store twice. With a mistyped prefix its shards stayed down. It ends if the bucket answers 403 as it starts, and waits out a 429, a 503 or a dropped connection.
A backup or a pruning at the store's own prefix was refused. A restore that was killed twice went on when it was run again, and five machines restored at once into a bucket that lost answers.

## Not tried

- Resumed memory, since no process here could be put back to a snapshot. Only `bucket.TestAForkedLogIsRefused` covers it. Such a shard can answer reads from its old state until it next writes, which is a case of N4.
- A server that really ignores conditions, beyond a proxy that pretends to. A copy at another URL, beyond the existing test.
- More than about 60 MB of records or ten routes, and write latency after the changes for QH2.
- S3 itself, TLS to the server, and its loss of unsynced files.
