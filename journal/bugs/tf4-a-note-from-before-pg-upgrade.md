# TF4. After pg_upgrade, a promoted backup was accepted

A model tester upgraded a server that was on timeline 2, took a base backup before `up` started, and promoted that later. It was served, and only the shards' counts found the loss.

**Cause.** The upgrade starts again from timeline 1, so the promotion only reached the timeline that the note had.

**Fix.** The note has the system identifier too. In another system it vouches only for timeline 1.

**Cost.** One more column in format 3. A dump that is restored on another server which has ever been promoted needs the manual's `DELETE`.
A note of format 2 gets its identifier at the first start, and is judged by its timeline alone until then.

**Test.** `postgres.TestANoteFromAnotherSystemHidesNoPromotion`.
