# SM5. A browser kept a stream's 410 for good

**Showed.** Chromium went on giving 410 `stream_deleted` after the stream had been made again.

**Found by** a model tester.

**Cause.** No refusal had `Cache-Control`.

**Fix.** That of [CL11](cl11-caches-kept-answers.md).

**Cost.** The same.

**Test.** `gateway.TestNoAnswerMayBeCached`.
