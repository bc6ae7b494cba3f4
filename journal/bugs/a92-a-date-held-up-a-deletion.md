# A92. A route could not be deleted from a very full disk, or if an object of its was gone

**Showed.** By reading [U8](u8-names-at-version-1.md)'s fix, and then in tests. It was never released.

**Found by** reading. The reader is not recorded.

**Cause.** The eraser reads a record's head and manifest, and stores their date, before it deletes anything. A disk that is too full for a term takes deletes, and no date.
On DynamoDB the read failed for ever if the bucket had lost the value's object.

**Fix.** If the date is refused, the eraser deletes all but the items that show it, which makes room for its next try. In a partition that is closed for good, DynamoDB gives a lone value whose object is gone as an empty one.

**Cost.** While most of its disks had no room even then, the route's name stayed taken. That was [Y2](y2-no-room-for-a-date.md).

**Test.** `server.TestADeletionMakesRoomForItsDateOnAFullDisk` and `steward.TestARecordWhoseObjectIsGoneCanBeErased`.
