# QO2. Two bytes of an HTTP/2 header cost 4 kB of work

**Found by** a model tester, who read the new HPACK decoder. It was never released.

**Showed.** A block of 60 kB that needed no token took a gateway 270 ms, on crowded cores. The library's decoder took 2.

**Cause.** A literal may take its name from the table, where that can be 4 kB long. Each use checked and copied the whole name again, also beyond the limit on headers. A connection pays by the byte that it sends.

**Fix.** The table keeps the verdict on each name, and a new entry shares the old one's name.

**Tests.** `h2.TestALongNameInTheTableIsNotWorkedOnAgain`. `FuzzDecoder` holds the verdicts to net/http's rules.
