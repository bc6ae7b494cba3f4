# YA3. One machine's clock dated a restore, though the others were right

**Found by** a model tester, in [a review of the proof](../decisions/two-assumptions.md#the-review) that [K115](k115-a-restore-under-a-clock-that-is-behind.md) has no fix.

**Cause.** The machine that founds the new catalog took the routes' floor from its own clock. If that was behind an earlier restore of the same backup, indexes went back. The proof needs most clocks to be wrong.

**Fix.** It takes the later of its own clock and the new catalog's logged time, on which most clocks agree. An accepted loss already went by that. A date that is too late gives no index out again.

Our first version read that time. It passed its test, and did nothing on real processes, where the founder's clock was put back by a day in the program: a read of a catalog with no write yet has no fresh time.

**Cost.** One more write to the catalog in a restore's founding.

**Test.** `disks.TestAFounderWhoseClockIsBehindGivesNoIndexOutAgain`, with the guard `one-clock-that-is-behind-dates-no-restore`.
