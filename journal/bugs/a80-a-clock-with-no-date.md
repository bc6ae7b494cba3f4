# A80. A clock that read before 1972, or after 2213, let indexes come again

**Showed.** By reading [U8](u8-names-at-version-1.md)'s fix, and then in a test of its dates. An event by a clock that had been reset to 1970 made no leap. One by a clock in 2230 leapt to the highest floor, and no later event leapt, even by a right clock that knew of it.

**Found by** reading. The reader is not recorded.

**Cause.** Only a number between those years counts as a time, and `state.Date` passed on whatever the clock said.

**Fix.** A clock before 1972 counts as behind an event of that year. One in 2179 or later is read as one in the 12 days from then, which leaves room for over 500 later events.

**Cost.** None with a right clock. By reading, dates from a clock before 1972 or from 2179 on wrap every 12 days, so an event that does not know of the last may be dated before it. A date that an older program put beyond 2213 stays, and that route leaps no more.

**Test.** `state.TestNoClockGivesAnIndexAgainOrOneThatIsTooLarge`. We have not set a real process's clock so.
