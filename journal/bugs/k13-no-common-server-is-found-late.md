# K13. Two workers with no mailbox server in common can stop a route for over five seconds

It is what [M5](m5-no-mailbox-server-in-common.md)'s fix left.

**Showed.** In the independent check, which staged M5 on real processes. A route of three nodes had a dead shard. The leader's machine dropped the packets of one mailbox server, and the other worker's those of the other two.
At `e938bad` the route wrote nothing until the faults ended. At `552bef5`, `a86187e` and `2a8b5eb` it wrote after 4.8 to 6.3 s, and after more than five in six tries of eight.

**Found by** the independent check of the promises.

**Cause.** Waits in a row. The keeper did not count a candidate's time while any node said that it led. But the leader of a bare majority commits nothing without that candidate, and it took about 2.5 s to resign.
Only then did the keeper's two seconds begin, and those allowed for late mail twice.

**Fix.** In the [keeper](../../internal/keeper/relocate.go), a leader is no longer an excuse, and the wait is 0.4 s shorter. No timer of the mail has changed.

| longest wait for a write | simulator | real processes, six tries on busy cores |
|---|---|---|
| before | 6.0 s, in some 1,100 runs | as above |
| a leader is no excuse | 4.9 s, in 240 | 1.8 to 5.3 s |
| and the shorter wait | the same | 3.7 to 5.0 s, and the check passed |

That leaves almost no room. A follower takes up to 2.6 s to miss its leader, and the keeper allows for mail that has just been late.
Those figures are from before the fixes of U40, U50, U51 and A90 to A92. With those in, the simulated case was late again in some runs. [That was traced and mended later](../decisions/echoes.md#waits-that-came-in-turn), and now takes up to 4.2 s. It has not run on real processes since.

One try of the second row was another case. Earlier moves had put all three workers on one machine, which then lost all its mail. No peer was left to miss them, the first successor was started
on that machine too, and the route wrote after 5.1 s. Neither change bears on that. We saw it once, and have no test for it.
It is not [L72](l72-moves-wait-in-turn.md), whose workers the keeper still hears. These fall silent, and the successor of a worker that was given up waits for no handover and takes no turn.
In the simulator, three workers on one machine that loses all its mail stopped a route for 1.6 to 2.8 s in 120 runs, the same with and without L72's fix. So that does not reproduce it.

**Cost.** A move in vain comes sooner, if a bare majority has a candidate for 1.6 s for another reason.

**Test.** `keeper.TestACandidateInABareMajorityIsSoonMovedThoughThereIsALeader` and `sim.TestTwoWorkersThatLoseTheirCommonServerInSilence`.
