# T2. With A3's fix, one dead keeper's machine stopped every route after a restart

**Showed.** With one keeper's machine of three dead, a power cut or a rolling restart left every route down until it was back.

**Found by** the first search of `52f117e`, when it attacked its own trial fixes.

**Cause.** A disk waited for every silent witness.

**Fix.** It waits for every seed, and for any one keeper's machine. That costs nothing, since no route runs without one.

**Cost.** A power cut beside a dead keeper's machine took 5.2 and 5.7 s, where it had taken 4.9, since each question waited a second for that machine. [A33](a33-a-dead-witness-at-every-step.md) mends that.

And this gives something up. If the only machine that knows better has no shard and is silent, an old disk is let in. All that can be seen is then just as after
a power cut beside a dead machine. To wait there would be safe, but [stops every route](../decisions/saved-witnesses.md) while every disk is whole, which the promises forbid. So it is a case of [N1](n1-all-who-knew-went-back.md). We narrowed it to what really looks so:
a witness that is [up and has yet to join](a11-a-witness-yet-to-join.md) is waited for, and one that [comes late](a18-a-late-witness.md) stops the routes.

**Test.** `progress.TestADiskWaitsForOneKeepersMachineAndNoMore`. What is given up is in `TestADiskGoesBackWithEveryWitnessThatAnswers`, which is expected to fail.
