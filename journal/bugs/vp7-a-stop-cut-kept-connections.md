# VP7. A clean stop cut calls on kept connections

**Showed.** SIGTERM came while 16 clients booked on kept HTTP/1.1 connections. Over 40 holds took effect unanswered in three stops.

**Found by** a model tester, from what other systems' operators have met.

**Cause.** The gateway went on taking calls, so it never came to have none, and hung up after a second.

**Fix.** Each answer now closes its connection, and a new call gets a 503. The gateway waits up to 3 s for its calls, journeys and appends too. It then ends the rest, and the log's long polls, with a 503. Watches, feeds and a stream's live reads are still hung up on, and resume elsewhere.

**Test.** `gateway.TestAStopAnswersEveryWriteThatTakesEffect` and `gateway.TestAStopTellsThoseWhoseCallsAreUndecided`.
