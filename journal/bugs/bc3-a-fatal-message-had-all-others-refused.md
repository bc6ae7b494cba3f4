# BC3. One fatal message had every other write to its group refused

**Found by** a model tester. A message ended its receiver's process, and was put off. That group then served well, but for 120 s its sender answered 429 to every write that would send to it.

**Cause.** The group client kept the message aside without a word, and the outbox took that for the group's silence. Only a reply ends a silence, and it refused the writes that would have brought one.

**Fix.** The messenger's group client ends a call that it has barred for over a second. The outbox then puts the message off as if it had panicked, so its intervals also double to an hour, where they had stopped at a minute.

**Cost.** None.

**Test.** `sim.TestAMessageThatEndsItsReceiversWorkersHasNoOtherRefused`, with a guard.
