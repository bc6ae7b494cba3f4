# CL3. Over a slow link, the log could never be read

**Showed.** At 2 Mbit/s, curl was cut off after 12 s of steady reading, and `mayfly log` printed none of 4,004 entries.

**Found by** a model tester.

**Cause.** One deadline covered a whole answer, on all three HTTP paths. The Go client always asked for 5,000 entries, and gives a try 12 s.

**Fix.** The deadline is for each 64 KiB. The client begins with 100 entries, and then asks for as many as the last page's pace would bring in a second. Timing only silence in the client would have made its `Patience` mean something else.

**Cost.** More writes for a long answer, and one more page for a long log. A link under about 100 kbit/s is still too slow for the Go client.

**Test.** `gateway.TestAnAnswerThatIsBeingTakenIsNotCutOff` and `client.TestTheLogIsReadOverASlowLink`.
