# DC2, DC3. Rejoins that wait in line are late when they are needed (open)

**Found by** a model tester, in [BJ2's fix](bj2-a-zones-return-stopped-routes.md). That has a worker's rejoins take turns, eight at a time, while their routes can do without them.

**Showed,** on real processes beside the code before it.

- **DC2.** Two shards crashed, and a third hung 2 s later. Writes stopped for 2.2 to 2.4 s, for 0.2. On busy cores it was up to 6.9 s, for 3.3.
- **DC3.** Two of five machines rebooted, with 500 routes in one crew. If a third died 1.2 to 2.2 s later, 2 to 18 of 20 routes stayed down until it was back, in five trials of five. That is L3. The old code did so in one.

**Cause,** by reading. A node leaves the line at a pre-vote, a new term, or the news of a death. A hung shard brings none until the leader resigns. And a record in line is not trusted yet, so the route has no record to spare for longer.

**Not fixed, and not undone.** BJ2 took one ordinary fault, and these take two or three within seconds. To skip the line where only a bare majority is trusted would end both, but would bring BJ2 back for each crew with two records in a zone.
For DC2, a leader whose commits are late could call on the nodes that rejoin.

**No test** shows either yet.
