# Y2. A route's deletion did not end while most of its disks had no room at all

It came with the fix for [U8](u8-names-at-version-1.md), and was what was left of [A92](a92-a-date-held-up-a-deletion.md).

**Showed.** In a test whose disks take claims and deletes, and no put. A route whose indexes had never leapt was deleted. One whose indexes had leapt was not, in five tries, so its name stayed taken.
It has not been staged on a real disk.

**Found by** a review.

**Cause.** A record [counted as erased](../../internal/keeper/disks/erase.go) only once its date was stored, which took a put. Until then the items that show the date stayed.

**Fix.** If the put is refused and there is nothing else to delete, the date becomes [the counter of an empty partition](../../internal/records/reached.go). That takes only a claim, which a disk grants for as long as it takes deletes.
An independent tester saw it work on a real disk with 700 KB left. One with not a byte left takes no deletes either, and counts as down: the deletion waits for room, as it does for most of the shards.
The rest is deleted after that, and whoever reads a closed record's date reads that counter last. So the date shows at every moment.

To leave the head in place and count the record as erased would not be safe: an old leader confirms its reads from heads, and looks at no claim.

**Cost.** One more read of each closed record whose date is wanted. `restore` does not date itself after such a counter in a dump, but it keeps the counter, and the name's next life reads it.

**Test.** `steward.TestARouteIsDeletedFromDisksWithNoRoomAtAll`, `server.TestARecordThatIsErasedFromADiskWithNoRoomKeepsItsDate`, and a guard.
