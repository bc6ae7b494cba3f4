# Z17. A keeper that was away during an acceptance erased the serving route when it came back

**Showed.** Routes were deleted while a shard was down. One keeper's machine was then cut off or paused, the disks went back, and the loss was accepted. The routes took bookings again.
When that keeper came back, it erased them on all five disks, and the catalog listed them as erased.

**Found by** an independent tester, on real processes.

**Cause.** [Z1](z1-a-remembered-deletion.md) overrules a memory only once its owner has asked the catalog. The eraser did not ask. Its bid wins on any disk, and its report was applied to any entry.

**Fix.** The eraser notes the boots of the shards, and then reads the catalog's own entry, whatever it remembers. It bids only under those boots. Disks that go back later have others.
A shard hangs up when its boot ends, so the client sends such a bid only on a connection that has shown the boot. The protocol is as it was, and older shards are covered too.

The report goes as a reinstatement, one revision above the entry that was read. Every program ignores that if the entry has changed since.

**Cost.** Nothing is erased while the catalog does not serve. Each round of up to 256 deletions takes a read of each shard and one of the catalog. An older keeper still has the bug.
[Z45](z45-a-late-bid-on-the-same-boot.md) is left.

**Test.** `steward.TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn` takes the disks back before each of the eraser's calls in turn. Also `TestAnEraserThatIsHeldUpSparesAGroupWhoseShardsRanOn` and `remote.TestABidForOneBootReachesNoOther`.
