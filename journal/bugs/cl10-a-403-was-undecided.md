# CL10. The Go client reported a 403 as undecided

**Showed.** `mayfly hold` with a token that lacked the right advised a repeat, which could never settle it.

**Found by** a model tester.

**Cause.** `forbidden` was missing from the refusals that reach no route.

**Fix.** It is among them, with `foreign_origin`, and is exported as `ErrForbidden`.

**Cost.** None.

**Test.** `client.TestAForbiddenWriteIsNotUndecided`.
