# ZB3. A feed told no expiries while some of its requests were refused

**Showed.** `gateway.TestAFeedTellsEachChangeOnceWhereverItIsCut` failed in 4 runs of 24: the consumer lacked a lapse. In the run that we traced, its position had told none for over 90 s.

**Cause.** A look at the items that are due takes a request for each page. One refusal threw the whole look away, and the next was larger still. With a tenth refused, a look of fifty pages ends once in 200 tries. Nothing was lost: the position still owed them.

**Fix.** A request of a look that is refused as busy is made again, after a pause.

**Test.** `gateway.TestManyLapsesAreToldThoughSomeRequestsAreRefused`. The first test is as it was.
