# K2. `POST /v1/init` ignored what it was given

**Showed.** In the check of the promises, on `e938bad`. With the body `{"dry_run":true}` it answered 200, and founded the cluster. On a running cluster a bad body got 409, and not 400.

**Found by** the independent check of the promises.

**Cause.** Neither handler read the body. A machine that waits for `init` has no admin server yet, so its query was not checked either.

**Fix.** Both refuse a parameter or a member, as every other call of the admin port does.

**Cost.** None.

**Test.** `e2e.TestInitTakesNothingThatItWouldIgnore`, which failed without the fix.
