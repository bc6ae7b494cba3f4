# TB4. A trim refused calls that named no offset

**Found by** a model tester, on real processes. Reads from `-1`, and forks at the end, got 410 beside steady trims.

**Cause.** Such a call takes several steps, and a trim could pass the offset that the first had found.

**Fix.** It begins again, for as long as a call may wait.

**Cost.** None.

**Tests.** `TestATrimRefusesNoCallThatNamesNoOffset`.
