# DD3. A sale with a used key releases its journey (open)

**Found by** a model tester, in K213's fix.

**Showed.** A leg's route was deleted. The journey's sale got 422 `key_reused`, which should change nothing, and the journey was then released.

**Cause.** The gateway tells the home of the deletion before the home has judged the key.

**Not fixed.** Only a journey that can no longer be sold is released, so K213 was worse. The sale's command could carry the news instead, which would need a change to the ledger.

**Test.** `api.TestASaleWithAUsedKeyReleasesNothing` is expected to fail.
