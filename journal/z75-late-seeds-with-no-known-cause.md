# Z75. A few fresh seeds miss the five seconds for reasons that are not traced

**Open.**

**Showed.** Seven seeds in about 140,000, at `4649c98` and `dcd26a5`, match no other known issue. [soak.md](soak.md) says what can be seen in each. None broke a check of safety.

**Found by** the soak.

**Cause.** Not known, and probably several. In seed 1744975251444441, of three nodes with a shard that keeps restarting, a new leader holds a read while it waits for the time, and is then replaced.

**Fix.** None has been tried.

**Test.** `sim.TestSeedsThatASoakFoundLateAreInTime` plays the two of `dcd26a5`, and is expected to fail.
