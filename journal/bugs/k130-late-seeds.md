# K130. About one random simulation in 20,000 was late (fixed in part)

**Found by** [a soak](../decisions/soak.md#at-ddfe0843), in which four of 74,160 seeds were late.

**Cause.** Three were [A442](a442-a-gap-before-the-verdict.md), [A443](a443-launches-that-are-never-heard.md) and [Z75](z75-late-seeds-with-no-known-cause.md). In the fourth, a keeper came back to dead workers' old reports, and then held a successor back behind launches that the simulator drops.

**Fix.** The three are fixed. The fourth is not, nor are [the crowded seeds](a460-a-load-guessed-too-much.md) that were never traced. No soak of that length has been run since, so the present rate is not known.

**Tests.** Those of the three. A story of old reports takes only 2.5 s, so none shows the fourth. Seed 95 of `sim.TestSeedsWithSleep`, with errands, was late at `76d92555`. It passes now, but any change reshuffles a seed, so that shows no fix.
