# QL2. Low disks kept sleepers from being read

**Found by** a model tester. Twelve routes slept, with workers for four. Once the disks were low, four reads of twelve got 504. No release had this.

**Cause.** A route that saves room counts as down, so it does not fall asleep. It kept its place for the 30 s in which one that is down may mend.

**Fix.** It gives up a place that is wanted as soon as an idle route would. In the same trial, every read was answered within 3.4 s.

**Test.** `sim.TestSleepersAreReadInTurnWhileDisksAreLow`.
