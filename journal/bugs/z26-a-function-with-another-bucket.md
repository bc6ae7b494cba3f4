# Z26. A function kept acknowledged values in a bucket that was not the cluster's

**Showed.** On the emulators, a function whose `MAYFLY_STORE` had the right table and another bucket took bookings. A value of 40 KB that was written through such a URL could not be read through the cluster's: `NoSuchKey`.
No wrong answer was seen, since that read fails. But the only copy of such values is in a bucket that nobody knows to keep, and they are lost with it.

**Found by** a review.

**Cause.** A function checked the table's boot and stamp. The table names an object, and not its bucket.

**Fix.** A keeper names its bucket in the payload. A function that would go directly [refuses to run](../../internal/platform/lambda/handler.go) with another, and says what to do. An older keeper or function makes no such check.
The bucket is still not recorded in the table. If `store` and `MAYFLY_STORE` are both changed to a wrong one, reads of the older objects fail until those are copied.

**Cost.** A cluster that has been running so stops, until both name one bucket and that has the other's objects. Their names do not clash. The payload has one more optional member.

**Test.** `e2e.TestAFunctionWithAnotherBucketRefusesToRun`.
