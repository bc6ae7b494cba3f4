# K216. A late `DELETE` with no ID and no key takes the next route of its name

**Found by** model testers, as what was left of [K148](k148-a-late-deletion-with-no-id.md).

**What cannot happen.** The port looks the route up, and then deletes that one by its ID, only if the caller's connection is still open. Of 12 calls that waited at a paused `up` until their callers had hung up, none deleted anything.
So such a call takes only a route that existed while, for all that the port could know, its caller was waiting.

**What is left has no fix.** In run A, a route is deleted and made again, and a bare `DELETE` is then sent, which must delete it. In run B that call was sent first, a proxy held it, and its caller gave up unknown to the port. The port gets the same bytes at the same time, on a connection that is open in both.
To refuse a bare `DELETE` of a name that has been used before would stop B only by stopping A. A wait before a name is given again has no length that a proxy must keep to.

**Tests.** `admin.TestADeletionWhoseCallerHasLeftTakesNoRoute`. `admin.TestALateDeletionWithNoKeyOrIDSparesTheNextRoute` is expected to fail.
