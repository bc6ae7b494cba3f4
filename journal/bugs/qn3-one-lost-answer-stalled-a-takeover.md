# QN3. One lost answer held up a shard's start in a bucket for 20 s

**Found by** a model tester, who read the timeouts.

**Showed.** If the listing of the log or the read of one slot was never answered, the shard opened after 19.9 s. Any other request is repeated after about 3 s.

**Cause.** A request is allowed 3 s, and a second for each MB. These two allowed for 16 MB.

**Fix.** A slot is allowed the size that the listing gave, and a listing half a MB.

**Test.** `bucket.TestOneLostAnswerDoesNotStallATakeover`.
