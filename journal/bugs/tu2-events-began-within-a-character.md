# TU2. The stock client garbled a character between its first page and its events

**Found by** a model tester, on real processes. The client joined while the last append ended within `€`, and read two U+FFFD.

**Cause.** It reads a page, and then events from that page's offset. It decodes those as text before it joins them to the page. Before [TK3](tk3-events-and-pages-disagree.md)'s fix they repeated the character's first bytes, and since then they began with its last. No text can be right there.

**Fix.** Such a connection [sends the rest of the character in base64](../../internal/streamapi/text.go), says so in the protocol's header, and ends. The next has text again.
To end pages before an unfinished character would need no header, but would hide acknowledged bytes of a text in Latin-1 from every read.

**Cost.** One more connection. A reader that ignores the header, and goes on from a page within a character, gets four letters in place of that character's end. The script for TK3 was one, and passes once it heeds the header.

**A reader that joins at `now`** has had nothing, so the rest of a character was still garbage to it. Its request for events looked like that of a reader which has had every page.
A page of text from `now` therefore has a cursor that names its position. The protocol has clients send a cursor back, and events that are asked for with this one begin as those from `now` do. Their first offset may then be up to three bytes before the page's.
On real processes, the stock client joined one and three bytes into `🚢`. It read three U+FFFD and one, and now reads the ship.

| option | why not |
|---|---|
| `now` is before the unfinished character | It would fail as an `If-Match`. |
| `now` has an offset with a mark | One place would have two offsets, which would not compare as equal. |
| The page from `now` has the character's first bytes | The protocol has that page empty. |

Long polls from `now` still begin with the next append's first byte, as at `6a125c19`, and the stock client shows U+FFFD if that is within a character. Pages are promised to hold whole appends and to repeat nothing, so they can do no other.

**Latin-1.** Events held back a last byte such as `é`, which could begin a character of UTF-8. They no longer do if the stream's type names another charset. If it names none, the two cannot be told apart, and the text counts as UTF-8, as all events do.

**Tests.** `streamapi.TestEventsFinishACharacterThatAPageHasBegun`, `streamapi.TestAPageGoesOnFromEventsThatEndWithinACharacter`, `streamapi.TestEventsHoldBackOnlyUTF8`, and `streamapi.TestEventsAfterAPageFromNowBeginWithAWholeCharacter`.
The last replaces a test that was expected to fail, whose reader sent no cursor back.
