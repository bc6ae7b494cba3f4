# BJ2, K129, K251. A zone that left or returned stopped routes for seconds

**Found by** a model tester, on 66 real machines at the peak: 6.5 s at a zone's cut, and 6.1 s when one came back from a power cut.
It was traced on [18 machines in namespaces](../decisions/a-zone-that-returns.md), where a return took up to 4.8 s.

| cause | fix |
|---|---|
| Each rejoin ends its route's term. A returning zone ended every route's at once, most of them twice. The elections and replays took the crews' cores, so letters took 200 ms and each election over a second. | A rejoin whose route has a trusted majority [waits its turn](../../internal/node/raises.go), eight at a time on a worker. It keeps what it has read, so an election that comes meanwhile does for it too. It goes at once when a peer asks for a pre-vote or a term, or is said to be dead. |
| A leader whose shard took over 50 ms stood last after such a rejoin, and so did one that had owed an answer for 80. On those machines that was every leader. It had the longest log, so in a bare majority it refused all the rest for 400 ms. | Both limits go by the majority's latency, and a shard must take 100 ms to count as slow by itself. |
| A rejoin whose second reads were 100 ms late made do with streaks, found that its first set had other records, and ended another term. | If a trusted majority answered the first reads, it gets 0.9 s. |
| A leader handed over to a node whose shard had just died. That node gave its wait as its latency, and the leader allowed five times as long, serving nobody: 2.5 s. | The leader waits only while the transferee [says that it stands](bj4-slow-votes-spoiled-elections.md). |
| A node whose shard had just died stood first. | It goes behind the others. |
| While a zone was away, a random kill left a route no majority for 0.75 s. Its leader resigned just as the successor came, and with the longest log then refused everyone else: 2.4 s. | A leader waits 1.3 s after a follower's death, once. |
| A leader's last append overtook its resignation, so a follower went back to it, and refused pre-votes until a probe had failed. | For 0.3 s such letters are dropped. |
| A rejoining node was already in the candidate's term, so nothing noticed that it had voted, and it stood against that candidate. | The vote itself counts. |
| A lost zone's workers were replaced in the other two, and stayed there. Its hosts were shunned for minutes, so even their successors did. The next zone's loss then took three of a crew: 3.2 s. | [Hosts that were lost with their zone](../../internal/keeper/zones.go) are forgiven 5 s after they answer, and workers that are abroad then retire early, once. |
| Keepers found at different moments that the shards were back, and covered for each other. Each cover had some forget their crews, launch workers twice, and blame hosts for old reports. | A shard or launcher counts only once it has answered for 3 s, unless the other keeper has had a route down for 0.9. |

**Cost.** A worker of 333 nodes takes several seconds longer to have them all rejoined. Their routes serve meanwhile, with no node to spare if two are out. Each worker that goes home is one more handover.
A leader that is cut off from two followers as a third dies resigns up to half a second later.

**Tests.** `sim.TestRejoinsStopFewOfACrewsRoutesAtATime`, in which all 60 routes were without a leader at once, and the rest of [its file](../../internal/verify/sim/slow_votes_test.go); [`keeper/zones_test.go`](../../internal/keeper/zones_test.go).
