# Z70. On disks, an older seed's start parted every machine without shards

**Showed.** In a restored cluster on disks, one seed went back to `552bef5`, and started first after a power cut. The other seeds followed it. The machines with the keepers and gateways said "parted by a restore" until they had new folders.

**Found by** an independent tester, on real processes. The fix of [Z56](z56-a-trial-joined-a-left-out-seed.md) brought it in.

**Cause.** An older program draws an instance without a lineage. Machines with disks may change their lineage, and those without shards could not.

**Fix.** A machine without shards follows the seeds into or out of the empty lineage, if they say that they use no outside store. There a restore has a new ID, which keeps the original away.

**Cost.** A seed's answer has the member `own_disks`. One seed in the instance must have this program. If an older program made or started one of two restores of one backup, a machine that was left out of the second joins it, as it did before there were lineages. Library clients do not follow: see [Z58](z58-an-older-program-starts-a-restore.md).

**Test.** `instance.TestOnDisksAMachineWithoutShardsFollowsAnOlderProgramsDraw`.
