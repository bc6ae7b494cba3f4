# TP3. A reverted machine vouched for itself, and a seat was sold twice

**Found by** a model tester, on real processes. A shard restarted while two machines were away. Later its machine returned from a snapshot, landmark and all, and the other two that had run came back empty. `6a125c19` refused that disk.

**Cause.** The fix for [XA1](xa1-two-lost-disks-condemn-a-third.md) took the machine's own word once the run's other witnesses had lost their folders.

**Fix.** That fix is undone, since a stop is better than a seat sold twice.

**Cost.** XA1 and MV7 are open again.

**Test.** XA1's, which fails if that disk is let in.
