# TC5. A record that moves between two databases' dumps is in neither

**Found by** a model tester, on eight PostgreSQL databases. Three shards were drained after the others' dumps, and before their own. Two routes of six were down after the restore.

**Cause.** The new records were made after their databases' dumps, and the old ones were erased before theirs.

**No fix exists.** Take a move from database A to B, and two runs. In one, nobody takes a backup. In the other, B was copied just before the move, and A is copied a time T after it.
A volume's snapshot shows to no client, and a point-in-time recovery picks its instants afterwards. So every process sees the same in both.
The first run must [erase](../../docs/operate/erase.md) what has been retired within a bound, and so rewrite or erase the old record. For any longer T, the second loses it.

**Weighed.** To keep old records for an hour would cover dumps that are closer than that. But nothing trims a record that has no node, so each erasure could be an hour late. And a drain, which ends at no records, would take that hour too. That breaks two promises for all, to narrow a procedure that the manual forbids.

The restored cluster names such a route and keeps it stopped, so no seat is sold twice.

**Test.** `steward.TestARecordThatMovesBetweenTwoDumpsIsInOne`, expected to fail.

**A model tester's review** found that the argument holds only if the dumps may be any time apart. A closed record could be kept until an hour has passed or its next erasure is due, which breaks no promise, and covers most dumps. That was not tried: it changes the rule by which records are deleted, and came too late to be tested.
