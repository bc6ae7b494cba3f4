# F1. A keeper that restarted for a new mailbox server replaced whole crews of healthy workers

**Showed.** `e2e.TestMailboxServersComeAndGoUnderTheSameWorkers` failed now and then. When every worker was counted, 7 runs of 18 had
replaced all five of some route, with no handover. Nothing was lost.

**Found by** the first search of `52f117e`.

**Cause.** Keepers announced themselves on the crews' lanes. A new lane sends by all its servers until it hears a letter, and an announcement
ended that search. The roll calls then went by a new server alone, which no worker knew, and after 300 ms the keeper gave up all five slots.

**Fix.** Announcements go on lanes that no crew has. Keepers listen for them on every lane, so old and new ones still hear each other.

**Cost.** None.

**Test.** `server.TestTheFirstRollCallReachesAWorkerWithTheOldListOfServers`. The test of `e2e` is as it was.
