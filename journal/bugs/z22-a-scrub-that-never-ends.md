# Z22. A partition that could never be read put off the daily scrub for good

**Showed.** In a test, one file always gave an error that is not damage. A value that was then lost in another partition was never found.

**Found by** an independent tester, who read the fix for [Z2](z2-unreadable-tables-counted-as-refilled.md), which had brought it.

**Cause.** The daily scrubs began only when no partition was unchecked.

**Fix.** [One loop](../../store/diskstore/damage.go) reads what is unchecked each second, and everything once a day.

**Cost.** Such a partition is tried again at up to 25 MB/s, where it was 5.

**Test.** `diskstore.TestAPartitionThatCannotBeReadHoldsUpNoOthersScrub`.
