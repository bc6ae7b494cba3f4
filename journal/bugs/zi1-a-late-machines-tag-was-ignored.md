# ZI1 to ZI3. A late machine's tag was ignored, and a stand-in was judged by another disk's

**Found by** a model tester, by reading [the witnesses' core](../decisions/witness-core.md). No release had ZI2 or ZI3.

**ZI1.** A machine is resumed from less than a count before a write, and its disk takes that step again. It restarts, as it does by itself when too few machines account for its absence. The one machine that holds the lost mark is silent while the disk is judged.
When that machine came back, it saw a disk with its step and its count, and took the shard's word. So one commit hid the loss, where the manual said 4,096. 0.3.0 lost the same write.

The machine does keep its mark, in its note that the two agreed. But only a disk that still sought a proof read that, and on finding another's tag it just gave up the proof and served on.

Now every disk asks each machine of its circle that was silent, once that has heard of the new run. A mark that it did not make stops it, and it stores that finding. A dead machine costs each shard a call a second, until it is listed as dead.

**What is left** is in N4. The note lasts for one run, so a second restart hides the loss. A note that outlived its run would have to know which runs were on this disk, or it would cause ZI3.

**ZI2.** A shard that too few machines witness advised draining a dead one. With half of six machines down the catalog is stalled too, and the drain timed out. It does help a shard that owes marks to an earlier panel, and the message now says when.
An empty machine under a dead one's name had the routes write again, in 6 to 9 s on busy cores.

**ZI3.** An empty or reverted disk stores the history that it has missed, and takes calls before its first count. If it restarted in between, the last counted run in its entry was the real disk's, and its own steps were compared with that one's tags.
It then recorded a lost branch that never was, for which the real disk would give up every record. Tags now count only for a run that the disk has made, or has gone on from.

**Tests.** `witness.TestAShardIsJudgedByTheTagsOfAMachineThatComesLate` and `TestAStandInIsNotJudgedByTheRealDisksTags`, each with a guard.
