# K182. Bits that flip in a statement's text go unseen (not fixed)

**Found by** a model, as what was left of [TD3](td3-a-flip-on-the-way-to-postgresql.md).

**Showed.** A proxy turned `$4, $5` into `$5, $4`. That is two bits, and leaves TCP's checksum the same. The write was confirmed, with its value stored as the key. No whole cluster was staged.

**Cause.** TD3's hashes cover the arguments and the answer, and not the text.

**Fix.** None has been tried. The server could hash `current_query()` with the arguments, if poolers leave the text alone.

**Not staged.** The booking port, and calls to AWS. A request to AWS is signed, so a flip that the emulator took would prove nothing about the real service.

**Test.** `postgres.TestAStatementThatIsChangedOnTheWayFails` is expected to fail.
