# L5. Recovery made store calls one after another (partly open)

**Showed.** 64 seeds of a long soak were answered in 5.0 to 9.4 s. All had tables far below their real size, or a store that gives one item a page.

**Cause.** A page of the history fetched its volumes in turn, a log in short pages cost two rounds for each incarnation, and a table in short pages
was read a piece at a time. A rejoin that had lost nothing still listed its tables and copied a snapshot, twice. And a listing in short pages
went from one maker's tables to the next's.

**Fix.** The first three read side by side, which brought 43 of the 64 under 5 s. A load of a log still ends on a read of everything after its highest
key, so what it returns was the record at that moment. A listing now reads the makers in sixteen ranges at once.

A suspect [keeps its own snapshot](../internal/node/wal/log.go) if its log and the witness's share the entry at which the later snapshot ends. Logs that share an entry share all before it,
so the result is the witness's log, entry for entry. A record that is known to be lost keeps nothing, nor does one of another era.
The [model](rejoin.md#the-model)'s `join` now splices the two logs in that way, and demands the witness's. It finds a violation if a lost record may do so too.
With eras and memos merged, 11,343 fresh seeds kept a snapshot 37,677 times. None broke a check of safety, and one missed the 5 s, which was [L40](l40-a-rejoin-looked-too-seldom.md).

**What is left.** Three seeds were traced:

- 3698025959897946, at `ca9bfc3`. With the fix switched on at the call that misses, its rejoin ends 1.9 s sooner, and it still misses. All three workers then reach the end of an 8 s life in turn, and one that hears nobody holds each successor's vote back once.
- 2288381479642427, one of 5,660 fresh seeds with the fix. The leader replays 30 entries with a cache of a few kilobytes, and fetches the same pieces again and again, at 0.12 s a round.
- 931502427134681, at `c249750`, with two shards out of reach and every host slow. The leader is killed. The keeper moves three workers whose links to one of those shards are dead, among them the next leader and the candidate after it, so a leader stays only after 3 s.
  For the other 2 s it fetches the same few pieces again and again for a list of the sailings, while it answers other calls.

And a node that is far behind copies 32 tables a round, however small they are. With 40 makers and tiny tables that took up to 10.4 s, and takes 6.4 s now. We found no general fix for these.

**Cost.** More reads at once from a store that gives short pages. A node that has rejoined may have an older snapshot than its peers, as any follower may, until it has copied the leader's.

**Test.** `sim.TestRecoveryMakesFewCallsInARow`, `sim.TestARejoinThatHasLostNothingIsQuick`, `wal.TestALogFollowsOnlyOneThatItMeets`, `wal.TestEveryLogThatFollowsAnotherBecomesIt` (every two logs of up to five entries) and `rsm.TestManyMakersDoNotMakeAListingLong`.
`sim.TestAFollowerThatMustCopyIsQuick` is expected to fail.
