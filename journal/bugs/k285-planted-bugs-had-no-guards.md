# K285. Bugs that the seeds missed had no guards

**Found by** [a model tester](../measurements/review-of-own-raft.md), who planted them in Raft.

**Cause.** Nine planted bugs passed some hundreds of the simulator's seeds, which seldom make a follower's stale entries matter. The comparison with etcd's Raft caught them, but only five were guards. Nothing would have noticed if it had stopped catching the other four.

**Fix.** Those four are guards of `replica.TestRaftAgreesWithEtcds` too. So is a heartbeat that commits beyond the log, which only its histories with zombies catch. A held message of an earlier term, which only the seeds catch, is a guard of theirs.

| guard | caught in history |
|---|--:|
| `append-is-acknowledged-only-as-far-as-it-goes` | 2 |
| `late-append-is-acknowledged-only-to-the-commit` | 2 |
| `order-to-stand-of-an-earlier-term-is-ignored` | 24 |
| `last-entry-of-an-earlier-term-is-not-committed-by-count` | 30 |
| `heartbeat-commits-nothing-beyond-the-log` | 600, the first with zombies |

[YG1](yg1-a-copier-mends.md) and [YG2](yg2-a-needed-worker-was-held-back.md) each rested on one seed, and now have a test and a guard.

**Left.** The seeds are no better at finding these.
