# TI1. To take a joined machine's flag away undid a seed's longer retention

**Found by** a model tester, on real processes. TE2's fix had caused it.

**Showed.** A seed ran with `--log-retention 1h`. A joined machine restarted with a flag, and then without it. Entries of 7 s were trimmed, by the files' 5 s.

**Cause.** A flag remembers what the cluster had before it, and that can be older than another machine's flag.

**Fix.** No flag that is taken away shortens the retention. The other three settings can still be undone that way. The ranks have now had five bugs, so a plain command that sets a value in the catalog should replace them.

**Test.** `cluster.TestNoFlagThatIsTakenAwayShortensTheRetention`.

**A test changed.** One story of `TestARestartUndoesNoLaterChange` expected the retention to fall from 3 hours back to 1 when a flag went. It is now `TestTheRemovalOfALaterFlagUndoesNoEarlierChange`, and expects 3 hours. A model tester saw that this alone would hide the way back, so the story also runs with `move-after` and expects 1 hour.

The ranks [have since been replaced](../decisions/settings-without-ranks.md).
