# XC5. A keeper erased the last copies of a log

**Found by** a model tester, on real processes. A route had one disk left, and its loss was accepted. Three of the successor's five records had their copy when the power was cut, and the old disk never came back. Within 20 s the booking was in no record.

**Cause.** `Create` looked for the chosen log only in the predecessor. When that failed, the catalog listed the successor as dropped, since it "has only copies", and the eraser took it.

**Fix.** There are two parts.

1. `Create` tries each holder in turn: the predecessor, the successor's own records, and what the predecessor's moves left. The digest says that it is the same log. A holder with one bad table gives way to the next. This covers a `revert` that is cut short too.
2. If no mounted disk has the log, the successor is still replaced, but it stays as a predecessor. Its copies may be on volumes that are only away, and `revert` can go on from them.

**Options for the second part.** A new version of the catalog's machine would have needed an upgrade order, before which the bug stayed, and version 2 already means "founded". Two new commands need none: old logs replay the old ones, and no client sends those any more.
Asking the keeper whether any copy was made does not work, since it cannot see the disks that are away.

**Cost.** One more predecessor to drop after such a replacement. A route that has 16 drops the replaced successor as before: nothing can be dropped while it is between two groups, so a refusal would stop it for good.

**Tests.** `TestASuccessorsCopiesStandInForItsSource`, `TestAReplacedSuccessorsCopiesAreKept`. `TestOnlyTheLogThatWasChosenIsCopied` had staged this very case and demanded the loss. It now wipes the copies too.
