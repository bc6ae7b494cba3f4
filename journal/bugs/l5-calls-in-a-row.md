# L5. Recovery made store calls one after another (partly open)

**Showed.** 64 seeds of a long soak were answered in 5.0 to 9.4 s. All had tables far below their real size, or a store that gives one item a page.

**Found by** the first search of `52f117e`.

**Cause.** A page of the history fetched its volumes in turn, a log in short pages cost two rounds for each incarnation, and a table in short pages
was read a piece at a time. A rejoin that had lost nothing still listed its tables and copied a snapshot, twice. And a listing in short pages
went from one maker's tables to the next's.

**Fix.** The first three read side by side, which brought 43 of the 64 under 5 s. A load of a log still ends on a read of everything after its highest
key, so what it returns was the record at that moment. A listing now reads the makers in sixteen ranges at once.

A suspect [keeps its own snapshot](../../internal/node/wal/log.go) if its log and the witness's share the entry at which the later snapshot ends. Logs that share an entry share all before it,
so the result is the witness's log, entry for entry. A record that is known to be lost keeps nothing, nor does one of another era.
The [model](../decisions/rejoin.md#the-model)'s `join` now splices the two logs in that way, and demands the witness's. It finds a violation if a lost record may do so too.
With eras and memos merged, 11,343 fresh seeds kept a snapshot 37,677 times. None broke a check of safety, and one missed the 5 s, which was [L40](l40-a-rejoin-looked-too-seldom.md).

A follower that the majority needed, with 40 makers and tiny tables, still took 5.0 to 6.2 s. That had three causes:

- It copied 32 tables a round, however small. A round is now bounded by its bytes alone, and a table counts as at least 8 KB.
- The leader resigned meanwhile, though any other would have waited for the same copy, and the election took up to 2 s. While its majority needs a copy it now [stays](../../internal/node/watchdog.go) for thirty of its store calls. On a usual store that is no longer than before.
- The makers within a sixteenth were listed one after another. Each range is now split again.

Thirty seeds then took 3.4 to 4.7 s. Without the first fix 25 of them were late, and without the second 26. Without the third, one of twenty was.
A refill of 449 MB for 100 routes, onto a disk of 25 MB/s, took 22 s and wrote 496 MB, about as before the larger rounds.
Two of 16,940 fresh seeds were late. One is just as late without these fixes. In the other, a page of the history waited on tiny tables until its leader was killed, which is what is left of this bug.
Answers of over 3 s were about as frequent as in 6,000 seeds before. That is too few seeds to compare misses.

**What is left.** Three seeds were traced:

- 3698025959897946, at `ca9bfc3`. With the fix switched on at the call that misses, its rejoin ends 1.9 s sooner, and it still misses. All three workers then reach the end of an 8 s life in turn, and one that hears nobody holds each successor's vote back once.
- 2288381479642427, one of 5,660 fresh seeds with the fix. The leader replays 30 entries with a cache of a few kilobytes, and fetches the same pieces again and again, at 0.12 s a round.
- 931502427134681, at `c249750`, with two shards out of reach and every host slow. The leader is killed. The keeper moves three workers whose links to one of those shards are dead, among them the next leader and the candidate after it, so a leader stays only after 3 s.
  For the other 2 s it fetches the same few pieces again and again for a list of the sailings, while it answers other calls.

Seed 1004519087706871, at `91e5a83`, is another kind, and is now [L72](l72-moves-wait-in-turn.md). All five workers are on one machine, which loses three shards and its mail to the gateways, and every call takes 0.12 s more. The write takes 2.5 s to reach the leader, by way of a follower that has been moved.
The leader's successor is on a machine that it gets no mail from. Then the leader's shard restarts. It claims again with the very bid of that successor, which loses, and the next one's rejoin ends the term of the leader that has just been elected.
The five seconds run out 2.9 s after that restart, when a third leader has just committed the entry. The seed passes at `1ae2a8e`, where it takes another course.

[Two later seeds](../decisions/soak.md#since-552bef5) show that it takes neither short pages nor a replay. Each has a story, with tiny tables and every host 100 ms late. A replay in whole pages takes 4.9 to 8.5 s, and 2.5 to 4.2 s with real tables.
A page of the history, whose leader is killed after 2 s, takes 6.5 to 14.8 s, and 0.6 s with real tables.

We had a replay keep the first 256 KB that it fetches, whatever the cache drops. In a story of twenty seeds that saved 0.2 s of 2.8, in three others it saved nothing to speak of, and among 6,000 fresh seeds the slow answers were as many. It was taken out.
Tiny tables are only part of the cause. With every worker ended in a burst of calls, one item a page and calls of 0.18 s, ten seeds took 4.6 to 5.5 s with tiny tables, and 4.4 to 6.3 s with real ones.

Since [a replay no longer waits for its flushes](l71-a-leader-whose-copies-lagged.md), `sim.TestAReplayWhoseLeaderIsKilledIsInTime` and `sim.TestAReplayWhoseDiskFillsIsInTime` pass. The replay in whole pages is first late in seed 26, where it was in seed 2.

Since [replays begin with the campaign](../decisions/after-a-death.md), that story is late in 1 seed of 72. So its hosts are now 130 ms late, for 100, and it is late in 4 of 12.

**Cost.** More reads at once from a store that gives short pages, and for a copy of tables under 64 KB: up to 256, within the same 2 MB. On a slow store, a leader whose tables cannot be copied is replaced later: after 3.6 s and not 1.1 s, by arithmetic, at 0.12 s a call. A node that has rejoined may have an older snapshot than its peers, as any follower may, until it has copied the leader's.

**Test.** `sim.TestRecoveryMakesFewCallsInARow`, `sim.TestARejoinThatHasLostNothingIsQuick`, `wal.TestALogFollowsOnlyOneThatItMeets`, `wal.TestEveryLogThatFollowsAnotherBecomesIt` (every two logs of up to five entries), `rsm.TestManyMakersDoNotMakeAListingLong`,
`rsm.TestHundredsOfMakersDoNotMakeAListingLong` and `sim.TestAFollowerThatMustCopyIsQuick`. `sim.TestARecoveryFromABurstIsQuickOnASlowStore` and `sim.TestAReplayIsQuickOnASlowStoreWithWholePages` are expected to fail. `sim.TestAPageOfTheHistoryOutlastsItsLeaderOnASlowStore` passes since [L73](l73-a-page-across-a-leap.md).
