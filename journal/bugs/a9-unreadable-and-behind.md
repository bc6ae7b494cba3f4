# A9. A record whose newest value was unreadable was not marked as behind

**Showed.** Old disks were misread at one start, at which no worker ran, and read again at the next. They passed for the newest, and 124 holds were lost.

**Found by** the first search of `52f117e`.

**Cause.** `provision.MarkLost` passed over a damaged head, and left it to its node.

**Fix.** It writes the mark of an abandoned record. The old values stay, for an operator who [accepts the loss](a5-misread-once.md). See [A20](a20-abandoned-and-trusted.md) too.

**Cost.** None.

**Test.** `provision.TestARecordThatCannotBeReadIsMarkedToo`.
