# TK3. Events and pages disagree about an offset within a character

**Found by** a model tester, on real processes. A reader that went from events to pages lost the first bytes of a character, and one that went the other way had them twice.

**Cause.** [PR5](pr5-events-split-a-character.md)'s fix. An event held back a character that was unfinished, but its offset was that of the append's end.

**Fix.** An offset means one place, however it is used. Such an event now gives the position before the character, with the index of the command that appended the byte before it. That is what every offset is, so it needs no new form, and one from a lost history is still refused.
Reads, trims and forks of `text/*` take an offset within an append, if a character of several bytes begins or ends there. Events from a named offset begin exactly there. Only those from `now` go back to the start of a character.

| option | why not |
|---|---|
| The append's end, with a count of bytes to go back | One place would have two offsets, and a trim to one would refuse the other. |
| An earlier append's end, with a count of bytes to skip | After a restore, the skipped bytes could be others. |
| Pages hold the character back too | They would hide the last byte of a text in Latin-1. |

**Cost.** One more read for an event that ends within a character. A trim to such an offset keeps up to 32 KiB stored until the next trim.
A reader that goes from a page to events within a character gets its last bytes [in base64](tu2-events-began-within-a-character.md).

**Tests.** `streamapi.TestAPageGoesOnFromEventsThatEndWithinACharacter`, `TestEventsFromNowBeginWithAWholeCharacter`, `TestOnlyTextHasOffsetsWithinAnAppend`.
`TestEventsSplitNoCharacterOrLineEnd` resumed only from appends' ends, and now does so from events' offsets too.
