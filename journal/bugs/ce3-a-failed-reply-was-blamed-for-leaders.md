# CE3. After three changes of leader, the retry of an answered write got 504 again

**Found by** a model tester. A write's `Replied` panicked, and the leader was killed three times, 10 s apart. [BC4](bc4-a-retry-waited-for-a-replied-that-panics.md) was back.

**Cause.** Each leader gave notice of the letter, and did not log that it had outlived the failure. The fourth took the letter for fatal, and put it off untried, so it had no reply to give.

**Fix.** A leader acquits a letter whose settlement has failed.

**Cost.** One more short command in the log for each such try.

**Test.** `sim.TestARepliedThatPanicsIsNotBlamedForChangesOfLeader`, with a guard.
