# Z19. A follower was told that the log had gone back, when a leader was only paused

**Showed.** An idle route's log was trimmed whole, `mayfly log --follow` began with short polls, and the leader was paused. Six followers of sixteen stopped with `ErrRewound`. Nothing had been undone.

**Found by** an independent tester, on real processes.

**Cause.** The next leader had yet to trim those entries. A follower with no entry to go by saw one appear behind it, which [A50](a50-a-new-entry-behind-the-follower.md)'s rule takes for a rewind.

**Fix.** Such a follower remembers the last index that was trimmed. An entry at just that index shows that the log has not gone back to before it, and the follower goes by that.
If that index can be read and has no entry, it stops. That is a false alarm if the index never had one, which it cannot tell.
The first form of this fix went on then, and a second tester showed that it missed a real restore.

**Cost.** None.

**Test.** `trail.TestAFollowerSkipsNothingInSilence`. In the first case none of the sixteen now stops.
