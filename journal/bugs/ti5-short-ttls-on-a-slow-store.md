# TI5. On a slow store, a short TTL runs late

**Found by** a model tester, on real processes.

**Shows.** With `--store-latency 400ms,800ms`, a TTL of 2 s lasted 3.3 to 12.2 s in six runs. Before TG1's fix that was 3.4 to 6.5 s, and at `6a125c19` 2.2 s.

**Cause.** A group has one rule: time in which a timer is due, and none fires, is an outage. But a leader looked for its next timer only at a commit, or at its tick each second. On a slow store those are over 100 ms apart, so timers were late with no outage, and each earned its stream a second's grace.

We had guessed that the leader took slow commits for a stall, and held its timers. A trace showed no hold at all, and timers that were up to 138 ms late.

**Fix.** A leader [sets its alarm](../../internal/node/timers.go) after each entry too. In three runs, all 120 streams then lasted 2.2 s. The rule stays as it is.
To overlook all stalls of under a second would have hidden the bug, but such a stall could then take a stream from its reader.

**Cost.** On a slow store, timers take more entries: one each 10 ms at most, and only while the log is under half full.

**Test.** `sim.TestTimersAreOnTimeOnASlowStore`. It replaces `streams.TestASlowGroupEndsAStreamInTime`, which had no leader, and took for granted that a slow group fires timers only every 0.6 s.
