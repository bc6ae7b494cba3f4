# XD3. A monitor token was shown a customer's data when a panic ended a worker

**Showed.** A state machine panicked on a goroutine of its own, with an order's text. `GET /v1/outage` gave that to a monitor.

**Found by** a model tester.

**Cause.** A launcher's trouble has a crashed worker's last words, and the admin port cut only the account of a call.

**Fix.** The last words are quoted after a fixed phrase, and the admin port cuts those too. Quoting also keeps their control characters from a terminal.

**Cost.** None.

**Test.** `admin.TestAMonitorIsNotShownAWorkersLastWords`.
