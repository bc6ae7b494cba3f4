# TF2. A damaged note of standbys in one of five databases stopped everything

A model tester blanked the page of `mayfly_server.standbys`, and `up` exited. With a flipped bit there, or a bad index, the shard never started and the route waited for it.

**Cause.** The fix of XF6 refused a missing note as an unsafe failover, and nothing mended the note.

**Fix.** A lost note is damage to every shard of its database. Each sets its schema aside when it can be spared, and the note is renewed once none is left.
To renew it at once would bring XF6 back. The database's stamp is checked first, so that a stranger sets nothing aside.

**Cost.** Whole shards refill for one row. Shards that cannot be spared wait for the operator's `TRUNCATE`. As in a wiped database, the new note knows no standby that is away.

**Test.** `shard.TestALostNoteOfStandbysIsRenewedOnceEveryShardIsSetAside`.
