# K104. A hold can outlast its `expires_at`

**Found by** a model reading the manual, which admitted it.

**What stays, and why.** Take two runs of a single machine. In one it is off for an hour. In the other it reboots at once, with its clock an hour ahead. Its processes read the same clocks and the same disk in both.
The second must not shorten a hold, so in the first the hold ends an hour late. Since [K102](k102-leap-shortens-a-hold.md) that goes for every hold that was pending, and for no later one.

**What is fixed.** A clock that was set back and then forward revived a hold that had run out unread. The idle leader logged an anchor at the wrong time, and the return was a leap from there. It now logs none while the clock is behind what is confirmed, unless that takes back a leap.

**What could still be narrower.** If a write is stamped while the clock is behind, the return must be a leap for that write's hold. It also puts off the older holds, which do not need it. To spare them, the timeline would have to keep leaps backwards as well. That was not built.

**Cost.** None on the write path.

**Test.** `sim.TestAClockThatIsBehindWhileNobodyCallsRevivesNoHold`.
