# F13. The chaos tests sometimes failed together, with a data race

**Found by** CI, once. Twelve subtests of `chaos.TestPromisesHoldOnRealProcesses` failed with no broken promise, and the log lacked the race detector's report.

**Cause.** The load generator gave an idle HTTP/1.1 connection its answer function, let go of the lock, and only then made the request, which stamps the try's start. If the gateway died just then, the connection's reader recorded the failed try while the start was being written.
The race fails every test that is running. Only the generator had it, and no server.

We found it by reading. The second of two runs on starved cores, with `GORACE=log_path`, then reported the same two lines.

**Fix.** The request is made under the lock.

**Test.** `httpclient.TestAnIdleConnectionThatBreaksAnswersNoRequestBeforeItIsMade` fails without the fix. The chaos tests are unchanged.
