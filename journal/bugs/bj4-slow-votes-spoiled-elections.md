# BJ4, K254. Slow votes spoiled elections

**Found by** a model tester, on 66 real machines at the peak. With only planned replacements and random kills, routes stopped for 2.5 s.

**Cause.** Above twelve machines a vote waits for a canvass, which takes 250 ms or more beside a late machine. Elections were timed by ordinary calls, and allowed 400 ms.

- A candidate may ask for votes only once its own is stored. Until then nobody knew that it stood, so the next in line stood too, and they split the votes.
- Candidates and voters gave an election up while its votes were being stored, and the next term threw those away.
- Of two that stood together, the worse gave way only in the first round, and the better stood back for it all the same.

**Fix.** All is in [election.go](../../internal/node/election.go), and none of it bears on safety: no vote is asked for, given or counted any sooner.

- A candidate says that it stands, by a signal that changes no term. It repeats that while its shard answers other calls.
- A node whose vote has been stored leaves the others twice as long as that took, up to 0.9 s.
- A candidate that nobody has refused asks once more in the same term.
- The worse of two always gives way, but only for a round trip.

These are the longest waits in the simulator, with 30 routes in a crew, four seeds, a store of 40 ms and a mail of 10. Terms are in brackets.

| workers killed | canvass, ms | before, s | after |
|---|--:|--:|--:|
| one | 0 | 0.29 (24) | 0.28 (28) |
| | 250 | 1.38 (29) | 0.78 (28) |
| | 500 | 5.31 (80) | 1.27 (28) |
| two | 250 | 0.80 (48) | 0.80 (47) |
| | 500 | 4.92 (109) | 1.31 (47) |
| three | 0 | 0.72 (72) | 0.65 (67) |
| | 250 | 1.63 (93) | 1.38 (67) |
| | 500 | 5.03 (149) | 2.13 (67) |

Each route that lost its leader now takes one term. The four changes were not timed apart.

**Cost.** Four short messages in an election. A candidate that hears no votes stands again 400 ms later than before.

**What is left.** In a later run on those machines, the longest gap without a fault was 2.1 s. It was in one crew, at a time when the host took a third of the cores from one of its workers' machines.
That worker's routes wait until [a survey](../../internal/worker/crew/crew.go) has found it slow, and they have been handed over. Nothing was changed there.

**Tests.** [`sim/slow_votes_test.go`](../../internal/verify/sim/slow_votes_test.go).
