# TB8. A fork's page mixed two moments

**Found by** a model tester, on real processes. A fork was trimmed and appended to during a read, which got both the trimmed bytes and the new ones.

**Cause.** A page joins one read for each stream that the fork inherits from, and compared only their IDs.

**Fix.** It ends where a later read shows that its beginning has been trimmed.

**Cost.** None.

**Tests.** `TestAForksPageIsOfOneMoment`.
