# M6. The one worker with the right program could never lead

**Showed.** In the simulator, in 60 seeds of 60: four workers had a program that gave other answers, and the fifth lacked the last three entries. No write was answered in a minute.

**Found by** a trial of [a suspicion from earlier soaks](../decisions/admitted-limits.md#seven-suspicions-from-earlier-soaks).

**Cause.** Each of the four won an election, found at once that its replay differed, and resigned in the same turn. So none gave the fifth the entries that it needed to be elected.

**Fix.** Such a leader answers nothing, as before, but stays for 300 ms and a store call ([eligibility.go](../../internal/node/eligibility.go)).

**Cost.** Each wrong program's turn is that much longer. With four of them, 8 seeds of 200 took over 5 s, and the longest 7 s. That is a fault of the majority, and it has not stopped.
With two wrong programs among the followers, and the leader killed, the longest wait in 100 seeds was 1.7 s.

**Test.** `sim.TestTheOnlyRightProgramGetsTheLogThatItNeedsToLead`.
