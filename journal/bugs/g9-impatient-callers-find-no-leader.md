# G9. A crowd of impatient callers never looked for the new leader

**Showed.** In a test of W2's fix, calls that overlapped and were each given up after 50 ms went on going to a silent old leader.

**Found by:** not recorded.

**Cause.** Only a call that is late searches. A harmless call went on in the place of those given up, but only once the group had no other, and with a crowd it always has.

**Fix.** Any call that is given up starts the harmless one, unless that is under way already.

**Cost.** At most one small call under way for each group.

**Test.** `courier.TestACrowdOfImpatientCallersFindsANewLeader`.
