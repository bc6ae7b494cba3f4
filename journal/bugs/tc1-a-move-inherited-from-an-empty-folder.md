# TC1. A move inherited from a volume that was not mounted, and the real one never counted again

**Found by** a model tester, on real processes. The power was cut between a drain's switch and its rejoin. One other disk was dead, and the drained shard's volume was mounted ten seconds late. The route stayed down, and `accept-loss` then gave a seat to a second customer.

**Cause.** The new record inherited from the empty folder, stored that it was lost, and forgot which record it replaces. So a loss that would have passed became a lasting one.

**Fix.** Such a record is now *bereft*: lost like any other, but it keeps the old record's name. While most of its group's records are lost it looks there every second or so, and inherits again once that has a log. It is then a suspect, just as the old record would have been on its return. `status` names the old shard. [K112](k112-an-old-records-log-was-not-offered.md) has mended `accept-loss`.

The other way was to stay new, and no witness, until the old disk returns. But a new record does not count as lost, so nobody could have accepted the loss of a disk that never does.

**Cost.** One more value of a field in a record's head, which the raised formats cover. A record that `6a125c19` left in this state has no such name, and needs `accept-loss`, which now finds the old log.

**Test.** The story `old record's volume is mounted late`, in `TestStoriesOfMoves`.
