# O6. Surveys, searches and polls still slowed a recovery

**Showed.** With [O1](o1-collapse.md) fixed, a simulated cluster with 2.5 times the mail that it needs missed 5 s in 6 seeds of 16 after its shards had restarted. Seeds 3458, 5012 and 11648 stayed congested with one or two routes.
On real processes a wave of 7,000 pulses a second came after the congestion had gone, and moved 57 leaders.

**Found by:** not recorded.

**Cause.** Surveys took a third of the mail just when the elections needed it, began again with each swing of the lag, and began on averages that had outlasted the congestion. A busy group was searched eleven times a second by each gateway,
however late the replies were. And each rejoining node read all five records, and asked again for the term, every 30 to 300 ms.

**Fix.** No survey starts for 4.4 s after a rejoin begins, or unless the latest lag is long too, and what a survey has explained stays explained for a minute. A group's searches are spaced by three times their round trip,
up to 600 ms, and while one is unanswered only the oldest call starts another. A rejoin asks a node again after 300 ms, and reads a suspect that has already shown the term every 900 ms. Those 16 seeds then took 2.6 to 4.3 s.

**Cost.** A slow worker is found up to 4.4 s later after a rejoin, and for a minute after a congestion only at three times the lag of then. A group may wait 600 ms for a gateway's next search, and a rejoin 600 ms longer for a suspect that has become trusted.

**Test.** `sim.TestARestartOfTheShardsStartsNoSurvey`, `crew.TestLagsThatSwingTogetherStartFewSurveys`, `crew.TestACongestionThatHasPassedStartsNoSurvey`, `courier.TestAGroupWhoseRepliesAreLateIsSearchedSeldom`,
`courier.TestASilentGroupIsSearchedLessAndLess`, `sim.TestNodesThatWaitToRejoinReadSeldom`.
