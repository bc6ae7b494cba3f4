# XD4. One admin call of 15 MB took `up` to 2 GB

**Showed.** `POST /v1/signals` on five machines, with one ID of 15 MB of `<`.

**Found by** a model tester.

**Cause.** Nothing bounded a list but the 16 MiB of any internal call. The body was then encoded afresh for each machine, with six bytes for each `<`.

**Fix.** The admin port's guard takes 1 MiB of any body, which bounds every list of every call. What is passed on to all machines is encoded once.

**Cost.** A call can name about 15,000 routes of the longest names, or 25,000 workers. `accept-loss --all` names none.

**Test.** `admin.TestEveryListThatACallTakesIsBounded`.
