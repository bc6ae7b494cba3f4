# QK3. While a zone was down, no pod could return to the other two

**Showed.** With the scheduler of Kubernetes, and the pods of one zone terminating or gone, a pod of another zone that was made again stayed `Pending` beside a free node. That leaves three machines of six, which serve no writes. When all were made again, two were scheduled.

**Found by** a model tester, from the definition of `maxSkew`.

**Cause.** The chart allowed a skew of 1 over the emptiest zone, and a lost zone counts as empty.

**Fix.** The skew is 2, and `minDomains` is more than the pods, so it always counts from none. That says just what is needed: at most two in a zone.

**Test.** `charttest.TestAZoneTakesTwoPodsAndNoMoreWhateverTheOthersHave`.
