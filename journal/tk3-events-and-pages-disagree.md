# TK3. Events and pages disagree about an offset within a character

**Found by** a model tester, on real processes. A reader that went from events to pages lost the first bytes of a character, and one that went the other way had them twice.

**Cause.** [PR5](pr5-events-split-a-character.md)'s fix. An event holds back a character that is unfinished, but its offset is that of the append's end.

**Still open. No fix has been tried.** Events would have to give offsets within an append, and reads and trims take them. PR5 was worse: it garbled such text for every reader of events.

**Test.** `streamapi.TestAPageGoesOnFromEventsThatEndWithinACharacter`, expected to fail.
