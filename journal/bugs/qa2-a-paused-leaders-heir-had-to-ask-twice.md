# QA2. A paused leader's heir had to ask twice

**Showed** in a trace of a paused worker: 86 campaigns for 53 routes, and a tenth of the candidates 90 ms late.

**Cause.** A follower keeps a pre-vote that comes while it still has its leader. It answered that when the keeper said that the leader was dead, but not when its own probe failed a moment later.

**Fix.** It answers however it loses its leader.

**Test.** `sim.TestAPausedLeaderIsFollowedAfterOneCampaign`.
