# XF6. A promoted copy with no note of standbys was accepted

A model tester ran the manual's `DELETE FROM mayfly_server.standbys` while `up` was stopped, took a base backup, and promoted that later. It was served. Only the shards' counts then found the loss.

**Cause.** A missing note stood for the operator's word, and did not say which server that was about.

**Fix.** A trigger turns the `DELETE` into an empty note of the present timeline, and the table is made with one. A missing note is now refused, which also covers the loss of its page.
An `UPDATE` in the manual would have done too, but would have broken operators' scripts.

**Cost.** None in speed. A copy that an earlier release left without a note still gets one at its first start, since nothing tells it from its original.

**Test.** `postgres.TestAWaiverDoesNotCoverALaterPromotion`.
