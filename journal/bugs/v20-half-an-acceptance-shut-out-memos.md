# V20. An acceptance that was cut short could still throw away what memos held

It is a gap in the fix for [V10](v10-an-acceptance-threw-memos-away.md).

**Showed.** By reading, and then in a test on stores in memory. Two records were left, and a memo had two more entries than they. The acceptance took one of them into the new era, and failed to claim the other,
which was to take the memo. That one then took the era too, as a worker does that hears a peer. The acceptance was repeated, and went on without the two entries.

**Found by** reading. The reader is not recorded.

**Cause.** The intact records entered the era side by side, and no memo extends a log of a later era.

**Fix.** The record that takes what memos hold is written first. If that fails, no record is in the new era.

**Cost.** One more claim, read and write in turn, for a route whose acceptance draws on memos.

**Test.** `provision.TestAnEraThatSpreadsFromHalfAnAcceptanceShutsOutNoMemo`, and a guard.

**Since [successions](../decisions/successions.md).** An acceptance writes nothing beside the memos, so half of one shuts out none. The scene is part of `provision.TestAnAcceptanceThatIsRepeatedKeepsWhatMemosHold`.
