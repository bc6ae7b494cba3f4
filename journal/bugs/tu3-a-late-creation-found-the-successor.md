# TU3. A late creation with a key was given another's stream or route

**Found by** a model tester, on real processes. A made a stream with a key. It was deleted, and B made another at the path. A's repeat got 200 with B's offset, and A appended there. A route's `PUT` did likewise.

**Cause.** The fixes of [K147](k147-a-late-creation-of-a-stream.md) and [K148](k148-a-late-deletion-with-no-id.md) refused a used key only where the name was free.

**Fix.** A stream's key keeps its stream's ID, and a route's keeps which route of the name had ended last. Any other gets 410.

**Cost.** A few bytes for each key.

**Tests.** `streamapi.TestALateCreationBringsBackNoDeletedStream`, `admin.TestALateCallWithAKeyChangesNoRoute`.
