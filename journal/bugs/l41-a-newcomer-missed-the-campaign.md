# L41. A worker that just missed a campaign waited a second for the next

**Showed.** In seed 15 of `sim.TestTwoWorkersWithNoMailboxServerInCommon`, once [A49](a49-a-damaged-record-is-not-told.md)'s fix had reshuffled it. A new worker completed a bare majority, and had the shorter log.
The other node had asked for pre-votes 50 ms before it was ready, and did not ask again for over a second. By then the keeper was moving that one too, and a hold had no answer after five seconds.

**Found by** the simulator.

**Cause.** A newcomer's greeting brings a campaign forward, but not while one is under way. That did no harm until [O12](o12-paused-workers.md) made campaigns back off.

**Fix.** A greeting during the node's own round of pre-votes brings the next round forward, to when this one has had its time.

**Cost.** At most one more round of pre-votes for each greeting.

**Test.** `sim.TestANewcomerThatJustMissedACampaignGetsAnother`.
