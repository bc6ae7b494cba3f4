# X3. A zombie's refusal ended a call that its successor would have answered

**Showed.** A call ended as overloaded, which is 429, though the route's leader had room. A 429 leaves a write undecided, so no answer was wrong.

**Found by:** not recorded.

**Cause.** A zombie shares its successor's mailbox, and a refusal is quicker than an answer. The courier took the first reply.

**Fix.** The courier passes over a refusal from a term that is older than the newest that it knows.

**Cost.** None.

**Test.** `courier.TestAZombiesRefusalEndsNoCall`.
