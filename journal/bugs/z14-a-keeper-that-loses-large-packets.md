# Z14. A keeper whose machine loses large packets fences healthy workers

**Fixed** in its test. It has not been tried again with real packets.

**Showed.** One machine of five, with a keeper, dropped its peers' packets of over 1,400 bytes, as a wrong MTU does. A route of that keeper's decided no
write for 8.5 s, and with two such machines for up to 10.9 s. The tester saw it in 6 episodes of 10. Nothing was lost, and every answer was right.
On a machine with no keeper the same fault cost under 2 s.

**Found by** an independent tester, on real processes.

**Cause.** Each connection to that machine works until its first large packet, hangs, and is made again. So the keeper hears the other keepers, its
probes are answered, and it is [neither alone nor isolated](../../internal/keeper/isolation.go). Workers' reports are held up for seconds. It gives the workers up, blames
their hosts, and its small launch calls get through. Its own host is then the best ranked. Workers there can claim their records, but not read them.
Two of them are enough if a third node's shard is on that machine. The other keepers cover for it only while most launchers fail it at once, which is seldom.

**Tried.** The episodes are of 24 s, on real processes. The unchanged programs missed the five seconds in none of three that we ran beside these, so the counts say little about what helps.

| rule | why it failed |
|---|---|
| A keeper stands back if most launchers have failed it in the last 3 s, and another keeper lists none. | Only the larger lists of workers are lost. In one episode of three just two launchers failed, the rule never applied, and a route stopped for 8.4 s. |
| The same, for two launchers in 10 s. | In the test's scene it comes too late: workers are given up before the launchers' calls time out. And a keeper whose links are mended stays away too long (`TestAKeeperThatReachesNoLauncherLeavesItsCrewsToTheOthers` fails). Not run on real processes. |
| A keeper puts no majority of a crew on its own host, while other hosts have run a sound worker in the last 10 s. | A route stopped for 10.4 s in one episode of nine, with two workers and a third node's shard on that machine. Healthy workers were still fenced again and again, with a gap of 4.6 s. And it delays a route by up to 10 s if the other hosts really are all bad. |

To allow just one worker there would undo the placement by zones on three machines, and would not end the fencing. We did not try it.

**Fix.** All three rules guessed from the launchers what was wrong with the mail. But the keepers already asked each other about shards and launchers that they did not reach, so they now [ask about workers](../../internal/keeper/hearing.go) too.
When most of a crew is overdue, its keeper lists those slots. The others listen there, and say which they hear. If the first still does not 0.3 s later, it abstains for ten seconds, and they share its crews.
That takes at most 0.7 s, and it would have given the workers up after 0.9. The same rule closed [A130](a130-only-the-keeper-hears-the-workers.md).

| rejected, by reasoning | why |
|---|---|
| The keeper drops its crews for a time. | It would come back knowing nothing, find every slot empty, and evict them all. So it goes on listening, and each new silence renews the ten seconds. |
| The other keeper decides. | After a stop of all mail it would hear the workers first half of the time. Only the keeper itself knows that a report is missing although a later letter has come. |
| Large letters between keepers. | They find only this fault, and cost traffic for ever. |
| One table of who reaches what, for probes, hosts, covers, isolation and moves. | No table of a keeper's own can tell its deafness from the workers' silence. The missing fact was another keeper's. Those five were left as they are. |

**Cost.** While most of a crew is silent, each other keeper calls about eight slots five times a second, and reads the reports of their buckets. If every keeper is told that it is deaf, none abstains.
A minority of a crew that its keeper cannot hear is still replaced, which cures that. A keeper that starts under the fault may evict once before it is told.

**Test.** `keeper.TestAKeeperThatLosesLargePacketsLeavesEveryRouteAMajority`, which models the lost reports and lists, and has no packets. And those of `keeper/hearing_test.go`.
