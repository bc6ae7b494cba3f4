# QF1. The live page offered to kill the workers of a real cluster

**Showed.** An operator with the admin token was one click from killing a route's leader, and two from killing 30% of all workers.

**Cause.** The page asked only whether workers could be signalled.

**Fix.** It also asks whether `up` has `--demo`. The admin API's signals stay, since `mayfly chaos` uses them.

**Test.** `live.TestThePageOffersNoHarmOutsideADemonstration`.
