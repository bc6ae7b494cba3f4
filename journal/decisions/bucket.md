# A shard in an S3 bucket

**Problem.** The store with conditional writes that people have is S3, and Mayfly could not use it. DynamoDB was modelled at over $50,000 a month for Ferrybook's day, so users were left with disks.
One PUT for each write would cost more still: 200,000 a second at the peak.

## Options

| option | why it won or lost |
|---|---|
| An object for each record, replaced with `If-Match` | A PUT for each write, and a record's writes could not overlap. |
| SlateDB, or Pebble | The first is Rust, and the second keeps its log on a local disk. |
| A log of slots in strict order | Each slow PUT holds up all after it. Simulated, the third fastest of five shards had a p50 and p99 of 27 and 69 ms, for PUTs of 10 and 80. |
| **Slots that repeat all that is unconfirmed, ended by a window of seals** | 11 and 18 ms in that simulation. Chosen. |

[The model](../../internal/verify/model/bucket/model.go) came first. With a window of two it has 450,000 states, of two and three owners, and none breaks a promise. Each of its ten rules is needed.

## Where the code left the first design

- **The boot changes at each start,** where the design kept it for as long as the head. A lasting boot brings back [K181](../bugs/k181-a-restarted-shard-forgets-its-sessions.md), unless every worker's last call is logged too. The head's identity is instead the *server's boot*, as on PostgreSQL, so the shard keeps its streak with no witness.
  It costs a rejoin at each restart, and no new mechanism.
- **A run publishes a checkpoint before it serves.** So only one log ever follows a checkpoint, and a takeover seals only that.
- **A slot names its place in the log by bytes.** A takeover can then see that all slots agree, and refuses a log that a resumed process has forked.
- **The pages hold the small values,** and a checkpoint writes only those that are new. `diskstore`'s leaves hold only places in files, so sharing them would have needed a second index into memory, and its cleaner. The two stores share the rules in package `store`, and `codec`.
- **Pages are not fetched lazily.** A start reads every key: about 5 MB for each GB of tables, by calculation. That is too slow at hundreds of GB a shard, and is the next thing to build for those.
- **The witnesses treat it as a table.** A disk that is behind refills, but that rests on steps, which hold each answer until its record is listed. Without steps, a shard that is behind stays down.

## What failed

The first `chaos` run, on crowded cores, kept promises 1 to 4, and took 5.2, 5.3 and 12.9 s to recover from three faults. A view of a running shard timed out too. Two things fed that, and were changed together:

| was | is |
|---|---|
| A checkpoint after 1,000 slots, all of which a start fetches. | After 128, or more if the last checkpoint was large. |
| Slots at most 25 ms apart. A server that took 500 ms then had 32 requests from each shard at all times, however few the calls. | Half of a PUT's usual time, up to 200 ms. |

Those faults then took 4.4, 1.1 and 0.7 s, on cores as crowded, with the server's files in memory. A restart of everything once still took 5.1 s ([QH2](../bugs/qh2-a-crowded-restart-on-a-bucket-is-late.md)).

The random test on a fake bucket found [QH1](../bugs/qh1-a-checkpoint-thwarts-a-takeover.md). A seed fixes its faults, but not the order of goroutines within one instant, so two runs of it differ a little.

With faults planted, 47 of its 60 seeds caught a missing check of the head, and 3 a missing window. None caught a seal that is ignored or deleted, which [scripted tests](../../store/bucket/fence_test.go) do. [Most do now](../bugs/k284-what-the-outside-stores-tests-missed.md).

A rule that the collector spares a later run's objects had no test that could fail. It lists before it publishes, and a later run raises the head before it writes, so the publication fails first.

## Figures

Ten cores of a busy host ran five shards, the rest of the cluster, the generator and versitygw, whose files were in memory. Each request to the bucket first drew 10 ms at p50 and 80 at p99. No answer was wrong. † marks a run whose generator fell behind.

    mayfly bench --routes 2000 --nodes-per-worker 1000 --gateways 2 --shards 5 --rate 10000 --past 0 --lifetime 2m --warmup 3s --duration 20s \
        --store-latency 10ms,80ms --worker-bandwidth 75 --random-kills 0.1 --store s3://…

| writes a second | write p50, ms | p99 | PUTs a second, for a shard |
|---|---|---|---|
| 10,000 | 41†, 34, 34 | 168†, 67, 103 | 135 to 160 |
| 10,000, in two earlier runs of 15 s | 44†, 40 | 272†, not noted | 135 to 150 |
| 5,000, on 1,000 routes, with 8.7 of the host's 32 cores stolen | 34 | 74 | 130 to 145 |
| 15,000, for 15 s | 64† | 717† | 110 to 145 |
| 10,000, with slots a third of a PUT's time apart, where they are half | 37† | 148† | 165 to 185 |

**The goal, a p99 of 50 ms, is missed.** All of it took about eight of the ten cores: 2.2 for the shards, and 1.1 for the server. A typical write spent 27 ms in the store, where the simulation has 11. That left out the read of the head, the SDK and the server, and their shares are not traced.
Closer slots took 3 ms off the median of the quiet seconds, for a quarter more requests, and were not kept. With the usual past of 100 kB a route, the run had not finished preparing in two minutes, with the server's files on a busy disk and before the changes above.

On those cores with no injected delay, and with the server syncing to disk, ten routes wrote again 0.9 s after every shard had been dead, and 1.2 and 1.7 s after every process had.

A deleted route of 200 bookings had left the server's files after 57 s. The idle shard then sent 1.4 PUTs and 13 GETs a second.

## Disposable machines, not released

[A patch](../measurements/disposable-machines.patch) against `35449597` has the seeds keep a roster in the bucket, from which an empty folder starts as an old one would. No tester has tried it.
Five machines with one route, on crowded cores and with no injected delay, served 5.1, 5.8 and 7.3 s after new ones had started. Beside seven other clusters they took 5.9, 7.5 and 13.3 s, where the goal is 10.

No running machine takes over a dead one's shard in it. The seeds are the machines of the catalog's shards, so one that took a second would have two votes, in the instance's rule and as a witness. `List.Continues` also takes a shard on another host for the sign of a copy.
Those come first. The roster has no sample of its format, and the chart still has volumes.
