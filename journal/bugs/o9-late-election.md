# O9. A route waited seconds for an election after the mail was quick again

**Showed.** In the simulator, with three times the mail that the load needs and a stop of two seconds, 12 runs of 732 missed 5 s. In the three that we read the mail was idle for the last two or three of them.

**Found by:** not recorded.

**Cause.** [O1](o1-collapse.md)'s fix stretched the wait between campaigns by the mail's delay, to as much as 4 s. Nodes that wait send no mail, so none saw that the delay had gone.

**Fix.** The wait is at most 1.3 s and its jitter. None of those runs then missed.

**Cost.** Campaigns are more frequent while a round trip takes over about 400 ms. O1's tests take as long to recover as before.

**Test.** `sim.TestAnElectionFollowsSoonAfterTheMailIsQuickAgain`.
