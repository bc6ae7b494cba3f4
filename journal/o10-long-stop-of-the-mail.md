# O10. A busy cluster can take over five seconds to come back from a stop of all its mailbox servers

**Showed.** With 705 workers on three cores, and the servers stopped for 5 s, the last route wrote 6.0 and 5.7 s after they went on. With 505 workers it was 3.7 s, and 3.1 s after a stop of 15 s.
In the simulator, whose servers keep every letter, it took 23 s with 2.5 times the mail that the load needs. After a stop of two seconds one run in a hundred took 5.7 s.

**Cause.** What was sent meanwhile is passed on first, and answered, and every route then holds an election.

**Fix.** None. Three ways to shorten the wait between campaigns ([O9](o9-late-election.md)) made no difference to the 23 s. Letters do not say how old they are, so a listener cannot drop the stale ones.

**Cost.** Delay only.

**Test.** `sim.TestABusyClusterComesBackInTimeFromALongStopOfItsMail`, which is expected to fail.
