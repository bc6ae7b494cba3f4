# XD8. A revoked token was shown a booking made 16 s later

**Showed.** A long poll held back the last byte of its body until after the revocation.

**Found by** a model tester.

**Cause.** The token was checked at the head. The body could take 10 s, and the call's own 10 s began only then.

**Fix.** The grant is checked again when the body is in. See [CL2](cl2-a-revoked-admin-watched-on.md).

**Cost.** None.

**Test.** `gateway.TestACallWhoseBodyComesAfterItsTokenIsRevokedIsRefused`, and the guard `revoked-grant-is-not-valid`.
