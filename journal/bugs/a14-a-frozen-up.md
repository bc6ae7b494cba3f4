# A14. Shards sold seats while their `up` was frozen, and no witness heard of it

**Showed.** An earlier check froze `up` on three machines while two were down, and then reverted their volumes. 1,013 of 1,352 holds were lost.

**Found by** an earlier check. Whose is not recorded.

**Cause.** A shard served whether or not its counts were noted.

**Fix.** [A2's lease](a2-lease.md). What is sold in its last five seconds is still unwitnessed, as [N3](n3-the-last-second.md) says.

**Cost.** That of A2.

**Test.** `e2e.TestShardsWhoseUpsAreFrozenAnswerOnlyWhileAWitnessHearsThem`. Since [A38](a38-three-ups-that-hang.md) such shards tell the witnesses themselves. So it demands that those hear of them, and that nothing is confirmed once none can.
