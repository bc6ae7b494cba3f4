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

## What is refused that was not

- A shard stops answering when no witness notes its count ([A2](a2-lease.md)), and after a full stop it waits for a dead seed ([A3](a3-witnesses-not-asked.md)).
- Any machine that has seen a shard come further stops it ([A32](a32-beyond-the-seeds.md)), and on several machines each answer waits for a look at another's clock ([A19](a19-hidden-pause.md)).
- `mayfly init` needs all five seeds ([A7](a7-init-on-empty-seeds.md)).
- A machine whose clock the others contradict, or cannot confirm, runs no worker ([U1](u1-one-wrong-clock.md), [P8](p8-two-vouch-for-each-other.md)).
- With `--tls`, an outside NATS or PostgreSQL must be verified, unless its URL says otherwise ([C8](c8-outside-links-in-the-clear.md)).
- A machine takes on no more workers than `--max-workers` ([O3](o3-too-many-workers.md)), and as many again that are paused ([L20](l20-paused-workers-killed.md)).
- The admin port's reads refuse parameters that they do not take ([C12](c12-unknown-parameters.md)).

## What has another form

- Version 2 of the ledger has longer booking names ([G1](g1-reused-names.md)), and a page of the log has `route_id` ([G4](g4-follower-skips.md)).
- An instance's name ends in its `nodes-per-worker` ([U6](u6-nodes-per-worker.md)), and keepers' letters have more optional members ([L1](l1-keeper-with-dead-links.md)).
