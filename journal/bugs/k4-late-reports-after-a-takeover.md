# K4. A keeper that had just taken over believed a dead worker's late report

**Showed.** Seed 1508811885080577 at `e938bad`, one of two misses in 149,829. A route of one node lost its worker's mail, and its keeper lost every launcher. Another keeper took over after 3.1 s.
It was then handed reports of workers that had been dead for 16 s, which the mail had held, and launched only 1.8 s later. The route had a leader after 4.9 s, and no answer after 5.

**Found by** a soak.

**Cause.** A keeper called the roll of a worker that it did not expect, but only once it had listened to the crew for 1.3 s. Until then every worker is a stranger. So a dead one counted as staff until it was
missed, which takes 2.3 s in place of 1.2 s or less.

**Fix.** The keeper has just called the roll of every slot, so a stranger inherits that question. One whose report answers it is believed, and no letter is sent. Any other has 0.9 s to answer.

**Cost.** A living worker whose first report is no answer, and whose answers are lost for 0.9 s, is replaced.

**Test.** `keeper.TestALateReportHoldsNoSlotForLongAfterATakeover`. The seed no longer means the same run.
