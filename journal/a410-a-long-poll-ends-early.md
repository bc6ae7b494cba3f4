# A410. A long poll can end half a second early

[The independent checker](independent-check.md) twice saw a poll of 10 s end early, with an empty page: after 9.85 and 9.93 s. Neither missed a write.

A poll that is not known to be at the log's end first reads the history. It then waits as a `Tail`, and the courier ends that at its own deadline of 9.5 s. A poll that begins at the end has its timer set again, and this one does not.
That fits both, if their reads took 0.35 and 0.43 s. It does not explain [a poll of 2 s](attack-sleep.md#what-was-late) that ended 0.3 s early.

It is not mended. The timer could be set again for what is left. The test is `courier.TestATailWaitsAsLongAsALongPollMay`.
