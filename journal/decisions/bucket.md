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

Those faults then took 4.4, 1.1 and 0.7 s, on cores as crowded, with the server's files in memory.

A rule that the collector spares a later run's objects had no test that could fail. It lists before it publishes, and a later run raises the head before it writes, so the publication fails first.

## Figures

They are not yet measured on a quiet machine.
