# O10. A busy cluster can take over five seconds to come back from a stop of all its mailbox servers

**Showed.** With 705 workers on three cores, and the servers stopped for 5 s, the last route wrote 6.0 and 5.7 s after they went on. With 505 workers it was 3.7 s, and 3.1 s after a stop of 15 s.
In the simulator, whose servers keep every letter, it took 23 s with 2.5 times the mail that the load needs. After a stop of two seconds one run in a hundred took 5.7 s.

**Found by:** not recorded.

**Cause.** What was sent meanwhile is passed on first, and answered, and every route then holds an election.

**Fix.** In part: [repeats now wait for the mail](../decisions/echoes.md), which leaves stops of 15 s or more, and kills on full cores. The rest of this entry is from before that.

Three ways to shorten the wait between campaigns ([O9](o9-late-election.md)) made no difference to the 23 s. Letters do not say how old they are, so a listener cannot drop the stale ones.

[O12](o12-paused-workers.md)'s fixes then nearly halved what an idle worker sends during the stop, from 53 letters to 29, and the simulator's 23 s became about 14. **It is still open.** Three tenths of that backlog are the gateways' searches,
which go every 600 ms for each route. To space them further would delay every recovery from a partition, and by our count would not be enough, so we did not build it.
With 705 workers on three cores, the last route then wrote 4.5 and **5.9 s** after a stop of 5 s, and 4.4 s after the servers were killed.
At `d089379`, three runs of each took 2.7, 4.3 and 4.5 s after the stop, and 2.2, 3.8 and 4.8 s after the kill. That leaves little room.

A short stop can leave a backlog too. In seed 1508811885129829 at `e938bad`, the mail stopped for half a second as a worker retired. There was no election, and calls were answered after a second or two, but the mail was still
0.24 s behind after 5 s. The seed had measured its load over two seconds with few writes, which left it little room. A write then took long enough for its gateway to repeat it and search for the leader,
and about half of the writes that the leader got were such repeats.

We then built the wider spacing: a group is searched again only after as long as its oldest call has waited, up to a limit. Beside it we tried that a node which hears nobody puts off its next campaign.
These are the seconds until every route was back, in five seeds of the test's world at `552bef5`:

| searches up to | campaigns as they are | campaigns put off |
|---|---|---|
| as they are | 16 to 18 | 12 to 13, with 2 s |
| 2 s apart | 7 to 9 | 5 to 6, with 2 s |
| 20 s apart | 5 to 6 | 4, with 5 s |

Only the last is in time, and its pauses would themselves use up the five seconds after a partition. With searches 2 s apart and nothing else, the test still failed, and
`sim.TestTheOnlyRightProgramGetsTheLogThatItNeedsToLead` then left a write unanswered for 10 s. On real processes, 705 workers were back after 1.9 and 2.3 s with it, and 2.6 and 2.8 s without. So none of this is in.

Since [M10](m10-two-frozen-machines.md), a call on several machines takes four more letters, so the same servers have less room to spare: [U50](u50-asking-the-time-in-slow-mail.md) has the figures.
On one machine with 705 workers, a later kill of the servers took **7.6 s** beside other tests. At `c935744` a kill took 2.2 s and a stop **6.5 s**, in [one run each](o7-restart-of-a-busy-machine.md).

[Windows](../decisions/recovery-under-load.md) do not help the test, whose routes have few calls each. As a bound on what a gateway could do, we then had nine routes in ten repeat and search nothing while no reply at all came.
The mail was 0.25 s behind at the limit, where it had been 2.4 s, but the elections had only begun. So that is not in either. With shared workers, a kill of the mailbox servers stopped 300 routes on three cores for 0.7 s, at 5,000 writes a second.

We last had a worker send no report, and an echo only every 4.5 s, once no letter at all had come for 2.2 s. Couriers sent a fifth of their echoes. The code was not kept. In the test's one seed:

| the stop, s | 10, 15, 20 | 30 | 60 | 120 |
|---|---|---|---|---|
| the mail's backlog at the limit, s | in time | 0.16, for 1.38 without | 0.17 | 1.17 |

From 30 s on, a route was still silent at the limit, though a form with slightly other pauses had passed at 30. And where letters are lost and not kept, a process learns later that the mail is back, so `mail.TestNothingIsDueForARepeatUntilTheMailIsBack` fails. It is not in.

**Cost.** Delay only.

**Test.** `sim.TestABusyClusterComesBackInTimeFromALongStopOfItsMail`, and `sim.TestABusyClusterComesBackInTimeFromAVeryLongStopOfItsMail`, which is expected to fail. For what was removed, `sim.TestNodesThatHearNobodyCampaignSeldom`.
