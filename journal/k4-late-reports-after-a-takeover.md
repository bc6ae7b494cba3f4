# K4. A keeper that has just taken over believes a dead worker's late report (open)

**Showed.** Seed 1508811885080577 at `e938bad`, one of two misses in 149,829. A route of one node lost its worker's mail, and its keeper lost every launcher. Another keeper took over after 3.1 s.
It was then handed reports of workers that had been dead for 16 s, which the mail had held, and launched only 1.8 s later. The route had a leader after 4.9 s, and no answer after 5.

**Cause.** A keeper calls the roll of a worker that it did not expect, but only once it has listened to the crew for 1.3 s. Until then every worker is a stranger. So a dead one counts as staff until it is
missed, which takes 2.3 s in place of 1.2 s or less.

**Fix.** None yet. In `meet`, a trial counted those 1.3 s from when the keeper became active, and not from when it took the crew. The keeper's tests pass with it, and so does the one below.
But it calls the roll of every worker a second time at a takeover, when the mail may be short already ([O12](o12-paused-workers.md)), and it has not been through the simulator. So it was left out.

**Cost.** Delay only.

**Test.** `keeper.TestALateReportHoldsNoSlotForLongAfterATakeover` is expected to fail.
