# TU2. The stock client garbled a character between its first page and its events

**Found by** a model tester, on real processes. The client joined while the last append ended within `€`, and read two U+FFFD.

**Cause.** It reads a page, and then events from that page's offset. It decodes those as text before it joins them to the page. Before [TK3](tk3-events-and-pages-disagree.md)'s fix they repeated the character's first bytes, and since then they began with its last. No text can be right there.

**Fix.** Such a connection [sends the rest of the character in base64](../internal/streamapi/text.go), says so in the protocol's header, and ends. The next has text again.
To end pages before an unfinished character would need no header, but would hide acknowledged bytes of a text in Latin-1 from every read.

**Cost.** One more connection. A reader that ignores the header, and goes on from a page within a character, gets four letters in place of that character's end. The script for TK3 was one, and passes once it heeds the header.

**Still open.** `now` is the stream's exact end, so a page from there may begin with the end of a character, which the stock client shows as one U+FFFD. The tester's script still exits 1 for that. An earlier `now` would fail as an `If-Match`.

**Tests.** `streamapi.TestEventsFinishACharacterThatAPageHasBegun`, `streamapi.TestAPageGoesOnFromEventsThatEndWithinACharacter`. What is open has `streamapi.TestAPageFromNowBeginsWithAWholeCharacter`.
