# ZI4. A power cut during healing needs an operator on six machines

**Open.** Found by a model tester, on real processes. No write is lost, and 0.3.0 waited there too.

**Showed.** Six machines have 60 routes. The sixth dies, and is listed as dead. The power fails 2.5 s later, when it still has 55 records, and the other five come back. Those 55 routes had not served after 25 s.
The same cut before the listing, or once healing is over, costs 5 s.

**Cause.** A dead machine that is no seed leaves the panel at once. Five machines have each mark saved twice, which proves no disk whole.

| option | verdict |
|---|---|
| Keep a dead machine in the panel for good | A healed cluster of five would then need four, and bear only one more failure. That gives up what healing is for. |
| Keep it there while it has records | The seeds know that when they survey the list, and could note it there. It has not been built. The handover then follows the last move by some seconds, and two more deaths in those would stop every route, where the healed ones go on today. So it needs healing to count as over only once the panel has changed. |

**Test.** `witness.TestADiskIsProvedWholeWhileADeadMachinesRecordsAreRebuilt` is expected to fail.
