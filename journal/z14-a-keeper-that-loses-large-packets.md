# Z14. A keeper whose machine loses large packets fences healthy workers

Open.

**Showed.** One machine of five, with a keeper, dropped its peers' packets of over 1,400 bytes, as a wrong MTU does. A route of that keeper's decided no
write for 8.5 s, and with two such machines for up to 10.9 s. The tester saw it in 6 episodes of 10. Nothing was lost, and every answer was right.
On a machine with no keeper the same fault cost under 2 s.

**Found by** an independent tester, on real processes.

**Cause.** Each connection to that machine works until its first large packet, hangs, and is made again. So the keeper hears the other keepers, its
probes are answered, and it is [neither alone nor isolated](../internal/keeper/isolation.go). Workers' reports are held up for seconds. It gives the workers up, blames
their hosts, and its small launch calls get through. Its own host is then the best ranked. Workers there can claim their records, but not read them.
Two of them are enough if a third node's shard is on that machine. The other keepers cover for it only while most launchers fail it at once, which is seldom.

**Tried.** The episodes are of 24 s, on real processes. The unchanged programs missed the five seconds in none of three that we ran beside these, so the counts say little about what helps.

| rule | why it failed |
|---|---|
| A keeper stands back if most launchers have failed it in the last 3 s, and another keeper lists none. | Only the larger lists of workers are lost. In one episode of three just two launchers failed, the rule never applied, and a route stopped for 8.4 s. |
| The same, for two launchers in 10 s. | In the test's scene it comes too late: workers are given up before the launchers' calls time out. And a keeper whose links are mended stays away too long (`TestAKeeperThatReachesNoLauncherLeavesItsCrewsToTheOthers` fails). Not run on real processes. |
| A keeper puts no majority of a crew on its own host, while other hosts have run a sound worker in the last 10 s. | A route stopped for 10.4 s in one episode of nine, with two workers and a third node's shard on that machine. Healthy workers were still fenced again and again, with a gap of 4.6 s. And it delays a route by up to 10 s if the other hosts really are all bad. |

To allow just one worker there would undo the placement by zones on three machines, and would not end the fencing. We did not try it.
A fix needs a keeper to find out that its own mail is at fault, perhaps by large letters to the other keepers.

**Test.** `keeper.TestAKeeperThatLosesLargePacketsLeavesEveryRouteAMajority`, expected to fail. It models the lost reports and lists, and has no packets.
