# A20. A record that its shard had given up passed for a trusted one

**Showed.** In a review of the first fix for [A9](a9-unreadable-and-behind.md), and then in a unit test. It was never released.

**Found by** a review.

**Cause.** An epoch is the boot, xor the record's `Repair`. That fix took `Repair` from the boot, so the epoch was 0 or 1. A lost record has joined epoch 0, so under
an odd boot the emptied record was trusted, and its node would have voted with no log.

**Fix.** `Repair` is drawn at random, as a node draws it.

**Cost.** None.

**Test.** `provision.TestARecordThatCannotBeReadIsMarkedToo`.
