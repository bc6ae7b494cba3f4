# CL1. A token with the right `log` could not use `mayfly log`

**Showed.** It got 403, for lack of `seats`. Likewise `mayfly append` needed `stream-read`.

**Found by** a model tester.

**Cause.** The client found the log's end by listing sailings. `append` began by reading the stream.

**Fix.** A page of the log has the route's latest index in `Mayfly-Index`, and the client goes by that. `append` does without the read if that is forbidden. Having `log` include `seats` would have widened tokens that exist.

**Cost.** One header on a page.

**Test.** `TestEachRightIsEnoughForItsCommands` and `TestAppendNeedsNoRightToRead` in `cmd/mayfly`.
