# TR4. A retired scope's label and one request ID stayed in the records

**Found by** a model tester, on real processes. New backups had them too.

**Cause.** [XE7's fix](xe7-a-retired-scope-leaves-traces.md) missed the directory. It has each scope's label, and the name of the last decision that the history gave up. Only a merge dropped their old rows, and a quiet group has none.

**Fix.** Those rows have owners too, and are swept with the others. The row that deletes a listing stays, so that no older one comes back.

**Cost.** A group that retires scopes rewrites the directory's tables up to once in a retention.

**Tests.** `rsm.TestARetiredScopeLeavesNoTimerOrAnswer` and `TestOnlyRetiredScopesLoseTheirTimersAndAnswers`.
