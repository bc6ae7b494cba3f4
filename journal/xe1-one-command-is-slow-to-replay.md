# XE1. The replay of one command of 20 ms kept its group down for 17 s

**Found by** a model tester, on real processes. A command looked up 1,200 small keys that were in the cache. Five seconds later the leader's worker was killed, and a write to another scope was answered after 16.6 to 18.1 s.

**Cause.** Each run of the command ends at its first miss, so the replay makes its store calls in a row. [What makes a snapshot due](../internal/node/apply.go) is the time that commands took with a warm cache and the bytes that they read, and never those round trips.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `rsm.TestACommandThatWasQuickIsReplayedInTime` is expected to fail.
