# ZB2. A feed of short calls woke sleeping routes

**Found by** a model tester, [on real processes](../measurements/check-of-the-line-and-the-feed.md), with calls of under 1.5 s.

**Cause.** A position lets a route sleep on only if it says where the log ends. A follower learnt that only when its wait ran out, after 3 s. So a shorter call never stored it, and woke the route through any gateway that had not heard of the end itself.
Our first test passed without a fix: it let each gateway wake the route once, after which that gateway knew.

**Fix.** Such a wait now ends as soon as the group client knows a quiet log's end that the follower lacks: after the leader's empty page, 300 ms from the last change, or at once for a sleeper.

**Cost.** One more position for each time that a route falls quiet, and only where routes sleep.

**Test.** `e2e.TestAFeedOfShortCallsWakesNoRoute`.
