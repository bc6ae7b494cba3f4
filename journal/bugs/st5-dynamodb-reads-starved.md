# ST5. While Queries were slow, a busy route's old bookings could not be read

A model tester delayed each Query by 500 ms, at ten holds a second. Reads failed for 57 s, and made 5,500 Queries.

**Cause.** A read looked at the head only before and after a Query, and began again if any change had come and gone in between.

**Fix.** A read that has been overtaken once goes on looking at the head during each Query, so it sees every change. To note in the head which keys had left would have changed a stored format.

**Cost.** Such a read makes a `GetItem` every 10 ms or so. It can still be overtaken while those take as long as two writes.

**Test.** `dynamo.TestASlowReadOutlastsTheWritesBesideIt`.
