# K5. Deaf machines and a storm at once stopped a route for a little over five seconds

**Showed.** In the independent check at `fa1cb86`, two machines of five stopped receiving, and three workers in ten were killed 0.9 s later. One route wrote nothing for 5.4 s. The deaf machines had two of its shards,
and the worker of a third node. The keeper gave that worker up after 3.4 s, and the route wrote 2.0 s after that. In the simulator about one seed in a hundred was late, by up to 0.6 s.

**Found by** the independent check of the promises.

**Cause.** A deaf machine still sends for a while, so its worker is missed late. In the simulator's late seeds three waits followed, and none was needed.

- The launch was held for 0.6 s as one that no quorum needed, since two workers with dead shards counted towards the majority.
- It then went to a deaf launcher, and took a second to time out.
- Two candidates stood at once. The worse gave way, but had the newcomer's pre-vote, and the better had backed off for 0.6 s.

**Fix.** A node with no shard [counts for nothing](l31-places-of-no-use.md). When a worker is overdue or a launcher fails, the keeper [tries all launchers at once](../../internal/keeper/fleet.go), and one that has owed an answer for 0.3 s is chosen last.
A candidate to which a rival has given way [asks again](../../internal/node/election.go) as soon as the rival's backers are free.

Of 1,000 seeds 7 were late, and the longest took 5.8 s. Now none of 6,000 is, and the longest takes 4.9 s. That is little margin: the worker is still missed only after up to 3.8 s. After later changes the longest of 6,000 took 4.6 s.
On real processes we then made the same two faults twenty times, with cores that were 75 to 95% busy. No promise was broken, and the longest gap was 4.8 s.

**Cost.** While workers are overdue, each keeper lists each launcher's workers once a second, and so finds a hung one, and doubts its workers, sooner. A worker may start outside its shard's zone if that zone's launcher is slow for a moment.
A split pre-vote costs one more round of letters.

**Test.** `sim.TestARouteOutlastsDeafMachinesAndAStorm`, whose 3,000 seeds CI runs without the race detector, and `keeper.TestLaunchersThatHangAreFoundSideBySide`.
