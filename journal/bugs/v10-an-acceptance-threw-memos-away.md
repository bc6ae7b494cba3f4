# V10. An accepted loss threw away writes that memos held

**Showed.** By reading, and then in tests. Three records had a booking, and their disks were wiped under workers that ran on. Each stored its log as a [memo](a24-only-others-know.md), and the route stopped.
`accept-loss` went on from one of the other two logs, without the booking, and the rejoins then deleted the memos.

**Found by** reading. The reader is not recorded.

**Cause.** Only rejoins read memos, and none counts after an acceptance.

**Fix.** The inspection of a stopped route reads every record whole. It extends each log that is left by the memos that join it, one after another, or the empty log if none is left. If that makes a better log than any record's,
the acceptance gives it to the record whose snapshot it has. That is the same write that takes the record into the new era, so an acceptance that is cut short and repeated keeps it too.
No memo extends a log of a later era. `accept-loss` says when it draws on memos, and where the log then ends.

A memo has no snapshot. If its first entry follows one that is in no log, its entries cannot be applied, and they are given up with that one.

A backup needs no such fix, since it copies every item of a shard. On real processes, a partial backup of five wiped disks with memos was restored, and the acceptance then kept the booking.

**Cost.** Those reads, and the memory for one log a route until the call ends. If one of them fails, the acceptance is refused, as it is when a shard does not answer.
A write that only a memo has may never have been acknowledged, and now takes effect, as any write without an answer may.
Whoever puts an old database back in order to undo writes must stop the cluster first, or its workers may bring them back.

**Test.** `provision.TestAnAcceptedLossKeepsWhatMemosHold`, `provision.TestAnAcceptanceThatIsRepeatedKeepsWhatMemosHold`, the story "acceptance draws on memos", and `e2e.TestAnAcceptedLossKeepsABookingThatWorkersRemembered`.
Six tests in `e2e` that need writes to be lost now kill the workers too. `e2e.TestADatabaseThatIsRestoredUnderItsWorkersUndoesNoBooking` has a restore in place under workers that run on.
