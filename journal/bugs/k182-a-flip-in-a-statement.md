# K182. Bits that flipped in a statement's text went unseen

**Found by** a model, as what was left of [TD3](td3-a-flip-on-the-way-to-postgresql.md).

**Showed.** A proxy turned `$4, $5` into `$5, $4`. That is two bits, and leaves TCP's checksum the same. The write was confirmed, with its value stored as the key. No whole cluster was staged.

**Cause.** TD3's hashes covered the arguments and the answer, and not the text.

**Fix.** The server hashes `current_query()` with the arguments. PgBouncer leaves the text alone.
That was all of the first patch. But most of the SQL is in `schema.sql`, which is sent at each start, and a flip there would install a wrong function for every later call. That script now begins with a check of its own hash.

**Not covered.** The statements that only look at the server's settings and standbys, where a flip needs a second fault to do harm. And the booking port and calls to AWS, which were not staged. A request to AWS is signed, so a flip that the emulator took would prove nothing about the real service.

**Tests.** `postgres.TestAStatementThatIsChangedOnTheWayFails` and `TestASchemaThatIsChangedOnTheWayIsNotInstalled`.
