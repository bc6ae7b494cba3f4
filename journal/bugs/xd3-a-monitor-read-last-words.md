# XD3. A monitor token was shown a customer's data when a panic ended a worker

**Showed.** A state machine panicked on a goroutine of its own, with an order's text. `GET /v1/outage` gave that to a monitor.

**Found by** a model tester.

**Cause.** A launcher's trouble has a crashed worker's last words, and the admin port cut only the account of a call.

**Fix.** The admin port cuts those too, by the phrase that comes before them. Their control characters are also escaped.

**Cost.** None.

**Test.** `admin.TestAMonitorIsNotShownAWorkersLastWords`.
