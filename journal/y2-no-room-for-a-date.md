# Y2. A route's deletion does not end while most of its disks have no room at all

**Open.** It came with the fix for [U8](u8-names-at-version-1.md), and is what is left of [A92](a92-a-date-held-up-a-deletion.md).

**Showed.** By reading, and then in a test whose disks take claims and deletes, and no put. A route whose indexes had never leapt was deleted. One whose indexes had leapt was not, in five tries, so its name stayed taken.
[api.md](../docs/api.md) promises that a deletion needs only a keeper and most of the route's shards, and a full shard goes on deleting. It has not been staged on a real disk.

**Cause.** A record [counts as erased](../internal/keeper/server/erase.go) only once its date is stored. Until then the items that show the date stay.

**Left to try.** As for [Y1](y1-a-used-name-waits.md), the catalog could keep the date, if its own disks have room. Or a record could count towards freeing the name once it is claimed for good and only those items are left,
since the next life reads the date from them just as well. That needs an argument that no old worker can confirm a read from such a record. Neither is built.

**Test.** `server.TestARouteIsDeletedFromDisksWithNoRoomAtAll` is expected to fail.
