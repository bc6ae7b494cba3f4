# SM10. A live reader that stayed behind read on after its token was removed

**Showed.** A reader with a small window was sent appends made 50 s after the removal.

**Found by** a model tester.

**Cause.** Its loop looked at its context only when it had to wait, and it never had to.

**Fix.** A flush fails once the token is revoked. See [CL2](cl2-a-revoked-admin-watched-on.md).

**Cost.** None.

**Test.** `gateway.TestAnAnswerThatNeverWaitsEndsWithItsToken`.
