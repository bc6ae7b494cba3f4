# K116. A flipped bit in a shard's last commit passed for a torn write

**Found** by a model that listed the manual's caveats as bugs. If a shard died within two seconds of a commit, and a bit of that flipped, the restart dropped it without a word. One record then lacked a confirmed write.

**Cause.** Only a later frame shows that a frame was once whole.

| option | why not |
|---|---|
| Sync a second frame before each answer. | It doubles the syncs of every write. |
| Write such a frame without a sync. | It is lost with the power, which is when the disk is really read again. |
| Call it damage if the CRC points at one bit. | The CRC of a torn frame of 2 MB does so once in 256 times, and the store would then not open. |
| **Flip that bit back, and have a second checksum prove it.** | |

**Fix.** The log's frames end with an XXH64 of their body. If the last frame is bad, the CRC says which one bit would explain that, and the hash says whether it does. The frame is then applied, and written again.
That is right even if it was never confirmed, since a write with an unknown outcome may land.

**Wider damage** to that one frame, or a last log file that is cut short, leaves the same bytes as a torn write or an older disk. No store can tell those apart by itself, so we deleted a test that asked it to.
The shard can, since [each answer waits until witnesses have saved its step](../../docs/internals/witnesses.md). It finds its disk behind, and the records count as lost.
`e2e.TestLogsThatLoseTheirLastCommitSellNothing` blanks every log from the middle of a confirmed hold. At `6a125c19` that went unseen in six runs of six.

**Cost.** Eight bytes and one pass of XXH64 for each commit, in folder format 5. Older frames are read as before.

**Tests.** `diskstore.TestAFlippedBitInTheLastCommitLosesNothing` and `TestATornFrameWhoseCRCPointsAtABitIsStillTorn`, each with a guard. `TestATornFrameNeverComesBack` tore its frame by one bit, and now does by a byte.
