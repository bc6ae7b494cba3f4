# BM2, BM3. A feed stopped at large items, or behind large commands

**Found by** a model tester.

**Showed.** With 400 items of 100 KB and a lease, a consumer that called again got "the call reads more than 32 MiB". One that was 2,400 commands of 100 KB behind got nothing in 120 s, while other reads got 429.

**Cause.** A page ended only by its own size or after 2,500 steps. Neither counts what is read and not sent.

**Fix.** Every page also ends by rows, bytes read and blocks pinned. See [the decision](../decisions/feed-pages.md). The second consumer now catches up in 5 s.

**Cost.** More and shorter pages, where much is read.

**Test.** `rsm.TestAPageEndsByWhatItReads`.
