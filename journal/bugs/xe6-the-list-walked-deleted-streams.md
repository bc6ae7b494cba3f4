# XE6. After many deletions, the list of streams timed out

**Found by** a model tester, on real processes. It took 80,000 deleted paths of 500 bytes, and a new leader.

**Cause.** A page bounded the living rows that it passed, but not the dead.

**Fix.** It [sees those too](sm2-a-sweep-read-deleted-streams.md), and counts them.

**Cost.** Until they are merged away, pages can be empty, and `next` can be a deleted path.

**Tests.** `TestAPageOfTheListPassesFewDeletedStreams`.
