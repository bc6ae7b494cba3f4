# QI1. A list gave a lapsed hold's end by leaps that had been forgotten

**Showed** in one seed of the simulator, as an answer that its model did not give.

**Cause.** The ledger's list told when each hold had ended, which a leap of the clock may have put off. The log forgets a leap once it can put nothing off, and the end then fell back. No call of the API showed it: it was left from an earlier design of the feed.

**Fix.** The field and its filter are deleted.

**Test.** `ledger.TestVersion3FollowsTheRules` no longer excuses any difference in a list.
