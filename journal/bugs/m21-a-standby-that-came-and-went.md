# M21. A standby that came and went within one call was not counted

**Showed.** By reading, and then in a test with PostgreSQL. A call began while no standby was attached. One attached, confirmed the commit and left while the caller was held up. The call succeeded, and no attachment was counted.
Had that been a second server of the name, the first could have been promoted without the write, as in [M2](m2-two-standbys-of-one-name.md). We did not play it that far.

**Found by** reading. The reader is not recorded.

**Cause.** A call compares the standbys before and after its commit. There were none both times.

**Fix.** A call that began while a noted standby was away never succeeds.

**Cost.** None. Such a call already failed, and was tried again, if the standby stayed.

**Test.** `postgres.TestAStandbyThatNoCallHasSeenConfirmsNothing`, which failed without the fix.
