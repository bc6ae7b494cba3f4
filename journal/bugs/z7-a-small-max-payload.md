# Z7. On a NATS server with a small `max_payload`, the log call timed out for ever

**Showed.** With 256 KB and 800 holds, `GET /log` got 504 every time. `/healthz` was 200, and no log said why.

**Found by** an independent tester, on real processes.

**Cause.** A letter may have 1 MB. The client library refused the larger ones, that error was dropped, and the server passed every probe.

**Fix.** A server that announces a smaller limit is not used, and the log says what to change.
A second tester found that an account's limit is announced only after the login, so a process that logs in as a user waits for that. An account that is entered with no login is not checked.

**Cost.** A cluster that has got by on such servers does not serve until their `max_payload` is raised. Look before you upgrade. A login takes one more round trip.

**Test.** `natsbox.TestAServerThatTakesOnlySmallLettersIsNotUsed`.
