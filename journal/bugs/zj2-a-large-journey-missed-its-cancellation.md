# ZJ2. A large journey never heard that a leg's sailing was cancelled

**Found by** a model tester, who added up the longest answer that a home can give.

**Cause.** A home answered a leg's word of a cancellation with the whole journey, for the feed. A message's answer is at most 4 KiB, and a journey with long names and many pools has up to 11.
The command then broke a limit and changed nothing, and the leg took that for a reply. So the sailing could be retired, while a sold journey read as whole and a held one stayed held.

**Fix.** The message only sets a timer, which is due at once and makes the change. No answer to a message has a journey now. A higher limit would not do: 64 answers must fit in one letter.

**Cost.** A journey follows a cancellation one commit later.

**Test.** `ledger.TestACancellationReachesTheLargestJourney`. The sample of a home's history, which no release has written, was made again, and later indexes in `journeys.script` rose by one.
