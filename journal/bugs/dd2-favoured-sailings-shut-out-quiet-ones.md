# DD2. Favoured sailings shut out a route's quiet ones

**Found by** a model tester, in [a fix for K139](k139-old-calls-crowd-out-recent-ones.md). No release had it.

**Showed.** A batch read old bookings of 24 sailings, each of which still got a hold every 2 s. Of 100 customers on other sailings, 32 to 74 were not served in 8 s, and 96 to 100 on a thin link. Before that fix it was 0 and 6.

**Cause.** Favoured calls were let in until the backlog was four times what any other may find. A quiet sailing could not become favoured, since its first hold needed a fetch.

**Fix.** K139's fix is undone, and its test is expected to fail again. No test of ours would catch this if it came back.
