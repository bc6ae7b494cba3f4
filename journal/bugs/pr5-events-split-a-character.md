# PR5. Events garbled a character that was split between two appends

**Found by** a model tester, on real processes. Text was appended in blocks of five bytes. A follower saw U+FFFD, and two LFs for one CRLF.

**Cause.** Each page was an event of its own, and readers decode each event alone.

**Fix.** A character is sent with its last byte, and a line end with its first. A reader that connects has the three bytes before its offset read again, so it can resume anywhere.
To hold back the whole page would be simpler, but would hide finished text until the next append, and for ever if each block ends within a character.

**Cost.** One more read when a reader of text connects, and up to six if those bytes are of several streams.

**Tests.** `TestEventsSplitNoCharacterOrLineEnd`, `TestACloseSendsACharacterThatWasNeverFinished`.
