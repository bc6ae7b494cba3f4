# What the fixes cost together

Each bug's own file has what its fix costs. This page has what they cost the main job, and what an operator will notice.

## The main job

`scripts/peak.sh most --duration 40s`: 2,000 routes on shared workers, 30,000 writes and as many reads a second. The runs took turns on an idle 32-core AMD EPYC VM.
All six were valid, and every answer was right.

| median and range of three runs | `52f117e` | `e30cd77` |
|---|--:|--:|
| write p50, ms | 25.1 (23.8 to 25.1) | 24.3 (23.7 to 25.1) |
| write p99, ms | 48.4 (44.3 to 50.7) | 52.7 (47.6 to 56.1) |
| write p99.9, ms | 82 (72 to 112) | 129 (92 to 241) |
| read p99, ms | 49.2 (46.8 to 51.2) | 53.5 (49.4 to 55.0) |
| cores | 19.1 (18.5 to 19.4) | 19.1 (18.4 to 19.8) |
| MB at most | 5,522 (5,522 to 5,611) | 5,584 (5,539 to 5,596) |

So the tail may be a tenth longer at p99, and more beyond it, but the ranges overlap. The full peak of 40,000 was not run, nor was any cluster of several machines.

The same was run again after more fixes, on a VM that had cores stolen from it. **Three of the six runs were invalid,** because the generator was late: one of `52f117e`, and two of `9a68e62`. Every answer was right in all six.

| each valid run | `52f117e` | `9a68e62` |
|---|--:|--:|
| write p50, ms | 23.0, 23.9 | 26.5 |
| write p99, ms | 38.9, 42.5 | 52.2 |
| write p99.9, ms | 55, 69 | 77 |
| cores | 17.8, 18.5 | 19.9 |

That suggests a tenth more processor time and a p99 that is a quarter longer, but it rests on one run. In the invalid runs the cores were alike, at 19.6 to 19.9.

**Several machines pay more,** and have been measured only at a small size. [A19](a19-hidden-pause.md)'s first fix took a third off the holds a second, on a store with no delay. Its second, which asks every machine, took two fifths off the rest, and five sixths while one machine was silent.
[M4](m4-a-frozen-machine-stamped-late.md) more than doubles the mail of a call whose leader is on the gateway's own machine. [A32](a32-beyond-the-seeds.md) took 120 idle machines' `up`s from 0.9 to 2.5 cores in all.

## What is refused that was not

- A shard stops answering when no witness notes its count ([A2](a2-lease.md)), and after a full stop it waits for a dead seed ([A3](a3-witnesses-not-asked.md)).
- Any machine that has seen a shard come further stops it ([A32](a32-beyond-the-seeds.md)), and on several machines each answer waits until every other has been asked ([A19](a19-hidden-pause.md)).
- `mayfly init` needs all five seeds ([A7](a7-init-on-empty-seeds.md)).
- A machine whose clock the others contradict, or cannot confirm, runs no worker ([U1](u1-one-wrong-clock.md), [P8](p8-two-vouch-for-each-other.md)).
- Each gateway sends every idle route that it has used one message in three seconds, and a leader's appends are about 20 bytes longer ([A24](a24-only-others-know.md)).
- A route stops if a gateway knows of a write that it lacks ([A24](a24-only-others-know.md)), or if no disk can read one of its tables ([A41](a41-a-table-that-nobody-can-read.md)).
- With `--tls`, an outside NATS or PostgreSQL must be verified, unless its URL says otherwise ([C8](c8-outside-links-in-the-clear.md)).
- A machine takes on no more workers than `--max-workers` ([O3](o3-too-many-workers.md)), and as many again that are paused ([L20](l20-paused-workers-killed.md)).
- The admin port's reads refuse parameters that they do not take ([C12](c12-unknown-parameters.md)).

## What has another form

- Version 2 of the ledger has longer booking names ([G1](g1-reused-names.md)), and a page of the log has `route_id` ([G4](g4-follower-skips.md)).
- An instance's name ends in its `nodes-per-worker` ([U6](u6-nodes-per-worker.md)), and keepers' letters have more optional members ([L1](l1-keeper-with-dead-links.md)).
- Indexes leap, to 16 digits, after a restore, an accepted loss or a route's second life ([U8](u8-names-at-version-1.md)). Records and letters carry an era after an accepted loss ([A25](a25-only-a-paused-leader-knows-the-term.md)).
- A very long history is listed in bundles, which older programs cannot read ([W3](w3-a-busy-routes-history.md)).
