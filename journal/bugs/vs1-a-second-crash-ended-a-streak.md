# VS1. A shard that crashed as it started kept every route down beside one dead machine

**Showed.** One machine of five was dead. Two shards were killed, and one again while it started. Nothing wrote until the dead machine returned. Killing two shards 25 times each did the same.

**Found by** a model tester's search of `17bf798e`, with faults in combination.

**Causes.** There were two.

- Memory got the new boot before the disk's entry did. After a crash between the two, the streak no longer ended with the disk's last boot, and was dropped.
- A streak has 20 boots at most, and lost its oldest first. That was the one under which the records had been trusted.

**Fix.** A streak is cut back to the disk's last boot. Any later boot that confirmed something took a step first, and the disk would lack that.
A full streak keeps only the boots that some record relies on, which the shard reads from their heads.

The finder suggested dropping the boots that never served. That is not enough: a shard that lives for 0.9 s answers claims, and still no record rejoins.

**Cost.** One read of each record's head, at every twentieth crash.

**Tests.** `witness.TestOnlyADiskThatHasLostNothingKeepsItsStreak` and `witness.TestALoopOfCrashesKeepsTheBootUnderWhichARecordWasTrusted`.
The first had a case `another_was_opened_meanwhile`, which demanded that the streak end. Its bytes are those of this bug, so it is replaced by `another has taken a step meanwhile` and ``it has run under another `up` meanwhile``.
