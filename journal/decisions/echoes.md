# Late recoveries, by cause: echoes, and elections without a timer for rivals

Unless they say otherwise, the figures are simulated seconds until the last route wrote. They are of the bugs' own stories, on many seeds, looked at ten times a second.

## Repeats kept the mail late (O10)

We counted the letters around a stop of 5 s. The servers can carry 940 a second, and the load needs 460. **While nothing moved, the cluster sent about 750 a second.**
Searches for leaders were about 300 of those, pre-votes 150 or more, and repeated calls 100. Only about 100 are needed: the reports, and each new call once.
The rate hardly fell while the queue drained, since every answer came too late for its timer.

Each of those timers already had a back-off, and each back-off had a limit under a second. They must: to a timer, late mail looks like a dead peer or a partition, which need quick repeats.
[Longer limits](../bugs/o10-long-stop-of-the-mail.md) had been tried, and only traded one bug for another.

The keeper never had this problem, because it writes to itself. Now couriers and workers do so too, by one [`Echo`](../../internal/proto/mail/echo.go), and only while something is overdue.
**Nothing is repeated, and no leader is given up, while the last try may still be in the mail.** Behind a partition a process's own letters come back at once, so nothing waits longer there.

| median of 4 to 8 seeds | a stop of 5 s | of 1 s, with room for twice the load | of 15 s |
|---|--:|--:|--:|
| before | 14.0 | 11.2 | over 30 |
| only campaigns wait for the echo | 12.4 | 11.4 | 21.2 |
| only a courier's repeats and searches do | 5.1 | 4.2 | 11.3 |
| both | 4.0 | 4.4 | 5.2 |
| both, with the new elections below | 4.7 | 3.8 | 6.2 |
| and a follower's probe | 3.6 | 4.6 | 5.8 |
| and a leader's watchdog and repeats, with fewer echoes (kept) | **3.5** | **3.2** | **5.2** |

What lost, none of which is in the history:

| tried | what happened |
|---|---|
| A leader that hears no majority stays while its own letters are late, so that a stop costs no election | 4.8, 3.6 and 7.8. We had expected this to win. But its heartbeats pile up, and each is answered. An election is cheaper. |
| The echo replaces the courier's allowance for late answers | 5.6 for 4.6, after a stop of 5 s. |
| It replaces the timing of each group's searches | No change in the simulator. That stays, since it also sees workers that are short of cores, and an echo does not. |
| Stale letters are dropped unread | Not built. The servers are the queue, and have carried a letter by the time that anyone could drop it. |

**One trap showed only by reading.** A post takes any letter on a lane as a sign that it reaches the lane's listeners. A gateway's echo would have ended its search for a crew on other servers. So an echo's address is marked, and teaches the lane nothing.

A courier has since been made to send its echo ten times a second while none comes back, since couriers are few. The last row is then 3.6, 2.9 and 5.6.

What is left is two letters a second from each worker, a report and an echo. Servers that keep every letter therefore still need a time in proportion to the stop.

## A busy machine (O7)

**After a pause of every worker,** the time went to starting successors that nobody needed: 67 in a burst, just before the pause ended. The keeper's [window](../../internal/keeper/window.go) began at 44 for each launcher, but ten launchers may share one processor.
It now begins at a sixteenth of the workers, and at least 16. That is the same 44 for the 705 workers on which the figure was chosen. The successors of a machine that does not answer skip the window, as those of the dead do.

| 40 seeds | late | longest |
|---|--:|--:|
| echoes, and 44 for each launcher | 3 | 5.6 |
| 44 in all | 2 | 5.7 |
| 16 in all (kept) | 0 | 4.5 |

**A restart cannot be in time in the test's world.** It takes 7.2 s.

| | seconds |
|---|--:|
| the first cold start | 0.15 |
| 100 starts, at 151 events of 0.29 ms each, with almost nothing else on the processor | 4.4 |
| claims, logs and rejoins: about 1,900 store calls and 1,900 letters, of which a third are the gateways' | 1.6 |
| elections, and the backlog of 400 calls | 1.0 |

A rejoin after a full restart needs all five workers, so every start comes before the last route's first write. That leaves 15 events for each worker, and its claim, log and rejoin alone take about 19 store calls.
With no repeat at all we reckon on 6 s. Starting whole crews first [was tried](../bugs/o15-window-for-the-dead.md), and made it worse, since those that serve take the cores. Only fewer processes help, which is what shared workers are.

## Rounds of pre-votes were lost (A240, L70, L72)

A node gave its pre-vote to one candidate at a time, for 0.1 s and the average round trip. When the network slowed, that average was too short. Candidates gave way just before their own pre-votes came, and refusals were silent, so a round often ended with nobody standing.
Two further rules shortened the waits after such rounds.

All three are gone. **Everybody gets a pre-vote.** Two that stand together hear each other before either has its answers, at any delay, so the worse of the two drops that round. No timer is involved.
A vote that is split all the same does little harm: in a bare majority each needs the other's pre-vote, and otherwise the first request wins. In simulated restarts and storms of a crew of 60 routes there were up to 15% more requests for votes, no more leaders, and waits 4 to 11% shorter.

Our first form gave way in every round. A former leader that reached no majority then kept the only possible winner out for 5 s, in one seed of 400. So a node gives way to each rival only once.

Using the latest round trip for the average, with the old rules, also mends A240 by itself: 54 late seeds of 200 became none. It did nothing for the other stories.

## Waits that came in turn

| change | gain |
|---|---|
| A leader that misses a follower, and whose log waits, allows three store calls and one round trip, for nine and three | 1.5 s in L70 |
| A leader that steps down has the follower with the most of its log stand at once. Only it knows who is stalled | 0.4 s in L70 |
| A leader that finds its shard restarted says so, as if it had resigned | with the next, 0.6 s in A240 |
| A new leader asks the time at once, and does not wait for heartbeats or cues | up to 0.35 s after an election |
| A worker that can store nothing is moved without waiting its turn | with the new elections, 0.4 s at the median of L72 |
| The keeper calls the roll when a link has been silent for almost long enough | up to 0.6 s in L72 |
| A candidate's time runs while the keeper has yet to learn of the dead shard, and calls that were never answered do not stretch it | 1.1 s from K13's longest |

The last was what had made K13 late again: a peer's wait for the dead shard passed for the store's latency, and the keeper allowed nine times that.

| story | before: median, longest | late of 200 | now | late of 1,000 other seeds |
|---|---|--:|---|--:|
| L70, a leader that has lost two followers | 6.6, 7.1 | 200 | 4.9, 4.98 | 0 |
| L70, in a bare majority | 5.7, 7.2 | 200 | 4.3, 4.4 | 0 |
| A240 | 4.4, 7.3 | 54 | 2.5, 4.4 | 0 |
| K13 | 2.0, 5.3 | 1 | 2.5, 4.2 | 0 |
| L72, successors unheard | 4.8, 6.0 | 64 | 4.3, **5.1** | **3** |
| L72, across a restart | 3.6, 8.3 | 23 | 3.5, **8.2** | **42** |
| A131 | 6.3, 8.2 | 192 | 6.1, **7.4** | **922** |

L70 has almost no room: at 100 ms a host, an election and the first write are 22 trips one way.

A131 is 2 s of finding the unheard worker and starting another, 1.3 s for a second start if the first loses its bid, 1.2 s of rejoin and 2 s of election and write. Without the lost bid its median would still be about 5 s, so we built nothing for it.
What is left of L72 is mostly a rejoin that raises the term in the middle of an election. To put off every such rejoin would give each restart a second election, so that was not built either.

## L5 and L71 with tables of the real size

Their stories shrink tables to a few bytes, and the cache to 2 KB. The traces show thousands of tables, and the same pieces fetched again in every round. We changed nothing, since no real route would gain.

| median | tiny tables, 8 seeds | real ones, 40 seeds |
|---|--:|--:|
| L71 | 8.7 | 0.9 |
| L5, a replay | 4.9, and 6.9 before these changes | 2.9 |
| L5, a page of the history | 8.2 | 0.4 |
| L5, every worker ends, with one item a page | 5.5 | **5.1**, with 34 late |

## On real processes

Other work shared the machine throughout. Each figure is one run's seconds until the last route wrote.

| 705 workers on three cores, 210 writes a second | before | with echoes |
|---|---|---|
| the mailbox servers are paused for 5 s | 2.9†, **7.8**, not back after a minute† | 2.2, 2.5, 4.9† |
| for 15 s | 3.2 | 4.4† |
| every worker is paused for 5 s | **5.05** | 4.8, not back after 13 s† |
| the mailbox servers are killed, with the generator on the same cores | 4.5 | **5.8**, **7.5**, and **8.6** on four cores |

† Another benchmark had first call on every core for some or all of the run. Nine more runs, among them both restarts of everything, gave no result before we ended them.

The last row looked like a regression, so we ran both builds side by side on the same four cores, and killed their mailbox servers again and again.

| | before | with echoes |
|---|---|---|
| 355 workers each, six kills | 4.8, 5.6, 4.1, 5.4, 4.6, 9.0 | 2.6, 5.4, 2.8, 4.7, 2.7, 7.3 |
| 155 workers each, the mean of 16 kills, in three series | 0.7, 0.7, 1.2† | 0.9, 0.9, 1.3† |

A fourth series† was starved, and took up to 15 s before and 21 s with echoes.
**So echoes cost up to 0.2 s after a quick restart of the servers, and do not mend a kill on full cores.** There the time probably goes to 705 workers that dial again, which the simulator leaves out.

At the peak of 40,000 writes a second on 32 cores, a kill of everything stopped a route for 3.5 s, three storms for 1.5 to 1.8 s, and two kills of the mailbox servers for 1.1 and 1.2 s. The manual's runs from before took 3.3 to 3.5, up to 1.8, and 0.8 s.
No answer was wrong. The generator fell behind in all but the storms. Of 14,179 fresh seeds in three soaks, none failed.
