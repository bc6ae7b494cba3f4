# SM11. One deeply nested message stopped `mayfly tail` for good

**Found by** a model tester, on real processes, and by another as part of PR6. An object that was 10,000 deep got 204, and `tail` then failed at its page every time.

**Cause.** A page is an array, and so one level deeper than the parser's limit.

**Fix.** `tail` parses each message by itself. To refuse such appends would not have helped those that are stored.

**Cost.** None.

**Tests.** `TestTailPrintsAMessageAsDeepAsAnAppendMayBe`.
