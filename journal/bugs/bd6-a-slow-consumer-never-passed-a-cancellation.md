# BD6, BE11. A slow consumer never got past a large cancellation

**Found by** a model tester.

**Showed.** At 100 KB a second, each call was hung up on after 4 MB of a cancellation's 6, with no position.

**Cause.** The kernel took 4 MB, and woke the writer only once a third of that had left. And a command had no position until its end.

**Fix.** A feed's connection keeps 32 KiB unsent at most (`TCP_NOTSENT_LOWAT`). A position may lie amid a command's items, or amid the lapses before a retirement. One goes before each request for more, so no line is left without a position at a reset.

**Cost.** Such a position has a second version of the format. All others are written as before.

**Test.** `gateway.TestAConsumerGetsPastALargeCommandInShortCalls`, `gateway.TestAPositionAmidACommandHoldsThoughThatComesWhole`, `poller.TestTheKernelTakesLittleBeyondALimitOnWhatIsUnsent`.
