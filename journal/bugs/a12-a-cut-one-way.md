# A12. Seeds that could call the others, and not be called, learned nothing

**Showed.** An earlier check cut two seeds off in one direction. The other three sold seats and were reverted, and 137 of 803 holds were lost.

**Found by** an earlier check. Whose is not recorded.

**Cause.** A witness only heard from those that could call it.

**Fix.** A witness answers each count with the histories of its own shards, and the caller remembers those.

**Cost.** That answer is larger. An older program ignores it, and gives none.

**Test.** `progress.TestASeedIsAWitnessOfThoseThatItCanCall`.
