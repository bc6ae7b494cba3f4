# O5. After the mailbox servers had restarted, copies of letters multiplied

**Showed.** With [O1](o1-collapse.md) fixed, 140 routes on three cores were still silent for 3.9 and 6.4 s after their mailbox servers were killed. For five seconds each letter went three times,
and followers sent up to 42,000 acknowledgments a second, where 1,000 is usual.

**Found by:** not recorded.

**Cause.** Each process got its three lines back in another order, and its letters named those still missing. So all sent by all three. Every copy was answered, and every answer copied. With the cores full every probe was late,
which repeated the letters again. And 700 workers dialled 5,000 times a second while the servers were trying to start.

**Fix.** A listener drops the same bytes when they come by another server within a second or two. A late probe repeats a letter once. A process that had no line at all calls the missing ones slow, and not missing, for 1.3 s.
The first redial waits 100 to 200 ms, and not 10 to 20.

**Cost.** A hash and an entry in a map for each letter received, which we did not measure. A new worker that cannot reach a server says so up to 1.3 s later, though others leave that server at once. The format is the same.

**Test.** `natsbox.TestALetterThatGoesBySeveralServersIsDeliveredOnce`, `TestALateProbeRepeatsALetterOnlyOnce`, `TestLinesThatComeBackOneByOneHaveNobodyCopyItsLetters`, `TestAServerThatHasGoneIsNotDialledAgainAtOnce`.
