# PR4. A zone's name with a stray character was a new zone

**Found by** a model tester, on real processes. After a join with "north" and a carriage return, the north had a majority of seven routes in twelve.

**Cause.** Names were neither trimmed nor checked, and were compared byte by byte.

**Fix.** Zones are trimmed. A zone or a machine that differs from another only by case or white space is refused, in the file and at a join. In a stored list such names count as one place, so the [planner parts](mv16-two-records-on-one-machine.md) what they have crowded.

**Cost.** A cluster file with two such spellings must be corrected.

**Test.** `TestAnotherSpellingMakesNoNewZoneOrMachine`, `TestAFileHasOneSpellingOfEachName` and a case of `TestCrowdedRecordsAreParted`.
Staged again on real processes, "North" was refused, and the other machine joined the north, which had two records of each route 45 s later.
