# O12. A machine that was nearly full of workers could stay down after they had all been paused

**Showed.** With 705 workers on three cores, all stopped for 5 s under load, three runs of five were still down 25 s after the pause. At `52f117e` it was three of three.

**Found by:** not recorded.

**Cause.** We traced it with a profiler, and with counters for each kind of letter and call. Two things fed it.

- The keeper asked for all 705 successors at once. They could not be called off, so 1,200 processes shared the cores when the pause ended.
- The kernel gives a server no more of the cores than any one worker that has something to do. In a run that stayed down, the workers took 2.0 to 2.5 cores and the three mailbox servers together 0.04 to 0.26.
  And a worker that got no answer had more to do than one that did. In another run they made 12,000 reads a second where 800 is usual, and sent 7,000 pre-votes and 8,000 pulses for surveys. Calls timed out, connections were made again, and zombies were slow to learn that they were fenced.

**Fix.** Launches have a [window](../../internal/keeper/window.go), which widens while workers start promptly. A crew's launches for its quorum go together, and a worker that speaks again is given time to answer before it is replaced.
A worker that wakes from a pause of over about two seconds drops its mail until its shard has answered. Campaigns, probes of a shard and a rejoin's reads back off, and a node does not read the terms of peers that it hears.
No survey runs during a recovery. A gateway or keeper copies a letter to a silent listener only once in 900 ms. [O13](o13-lost-roll-calls.md) was found on the way.

Six runs, beside other work, then all came back, in 3.6, 3.8, 4.0, 4.4, 5.0 and **7.5 s**. That miss of the 5 s is listed under [O7](o7-restart-of-a-busy-machine.md), which has the other disturbances too.

**Cost.** A storm of over 44 launches for each launcher takes a cold start more for each doubling ([O14](o14-window-and-slow-starts.md) has the times, and since [O15](o15-window-for-the-dead.md) the successors of dead workers do not wait). Lambda has no window. After an outage of over a second, a campaign or a probe may come up to 0.9 s later, and a rejoin that waits for a suspect whose mail is lost 0.6 s later. [L40](l40-a-rejoin-looked-too-seldom.md) and [L41](l41-a-newcomer-missed-the-campaign.md) took back some of that.
A slow worker is found up to 4.4 s later after a failed write or campaign. No format has changed. We did not measure the steady state.

**Test.** `sim.TestABusyMachineComesBackInTimeFromAPauseOfItsWorkers` (on one machine: for several, see [U50](u50-asking-the-time-in-slow-mail.md)), `TestWorkersThatGetNoAnswersAskLittle`, `TestZombiesThatWakeFromALongPauseHardlyMail`, `keeper.TestWorkersThatComeBackCallOffMostOfTheirSuccessors`,
`TestAWorkerThatSpeaksAgainIsGivenTimeToAnswer`, `natsbox.TestAHubCopiesFewOfItsLettersToASilentLane`. The simulator shows the late recovery and each kind of waste, but never stayed down. For surveys, `crew.TestARecoveryEndsASurveyAndPutsOffTheNext` and `TestAStopOfTheMailStartsNoSurvey`.
In three seeds of four its workers do not notice their pauses, so that zombies still do their worst. `sim.TestSeedsWithWaryWorkers` runs the first tenth again with workers that do.
