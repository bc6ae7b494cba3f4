# BK5. No backup could be written to a bucket with Object Lock

**Found by** a model tester, on versitygw with a default retention.

**Showed.** The first PUT got 400.

**Cause.** Such a bucket demands a checksum with each write, and the backups had turned the SDK's off.

**Fix.** Each write has `Content-MD5`. The SDK's default sends a trailer that some servers refuse, so it could have stopped a series that works today.

**Cost.** An MD5 of the compressed bytes.

**Test.** `backup.TestEachWriteHasTheChecksumThatObjectLockDemands`.
