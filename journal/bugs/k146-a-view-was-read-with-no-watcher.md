# K146. A view was read again after its last watcher had left

**Showed.** `gateway.TestAWatchersTimeIncludesTheLookupOfItsRoute` panicked in about 5 runs of 1,000, with goroutines left in its bubble.

**Found by** repeated runs of that test. A model tester traced it.

**Cause.** After a read that fails slowly, a view's timer is due. Its `select` then picked at random between that and the view's end, and seven more reads in a row outlasted the test.

**Fix.** The loop looks at its context first.

**Cost.** None.

**Test.** `gateway.TestAViewIsNotReadOnceItsWatchersHaveLeft`. The test that panicked is unchanged.
