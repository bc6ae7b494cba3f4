# A check of the ledger's version 3 and of the feed

A model tester, who wrote neither, made a client and a model of its own from the contract, after reading the code. It ran single machines with three gateways, as real processes. The scripts are not kept.

**The model** replays each route's answers by index, and compares every write, read, page of a list and search, member by member. It has each seat's owner and each pool's sum, so a second owner or an oversold pool is a wrong answer.
**Four or five consumers** follow the feed. One stays. The others hang up at random, also amid a route's lines, and call again at any gateway with 1 to 7 `parts`, some after up to a minute.
Between resets, each booking and timetable must go through exactly the model's states, with their indexes. At the end, each consumer must hold what the lists show. The judge noticed all of 40 lines that were dropped or doubled on purpose.

| trial | answers | wrong |
|---|---|---|
| Kills of leaders, workers, gateways, shards, mailbox servers and all at once; pauses | 4,397 | 0, and no reset but the first |
| The same, with `--log-retention 4s` | 32,914 | 0. The consumer that stayed was never reset |
| `--idle-after 2s`, with holds that expire in sleep | 682 | 0 |
| A restore, three deletions and remakings, and an accepted loss, with kills between | 6,592 | 0 |
| An upgrade from 0.3.0 under load, with live holds and sold bookings; then kills | 1,732 | 0 |
| A reboot with a leap of 10 s, whose length the judge fits to the record | 7,272 | 0 |
| No faults; 2,400 holds race for a pool of 1,500, and the sailing is cancelled | 8,576 | 0. The latest expiry took 2.3 s to the consumer that stayed |

Three of these first failed, and were run again once the checker was mended. The restore's judge added empty items to its own model. The trimming's judge did not wait for a consumer that was still away. The leap's model put off holds that were extended before the leap, and then fitted its length 4 ms out.

## Also tried

- **0.3.0 and 0.4.0** gave the same statuses, headers' names, bodies and log for 500 random calls that use nothing new, times and names aside. Sailings' ETags were the same too.
- **About 110 bad inputs, limits and rights.** One was wrong: [YD3](../bugs/yd3-an-alter-of-no-pool.md). A search of 2,600 sailings with equal departures came in order, each once.
- **A token for one route** saw no other. When its rights were moved to another route, its feed had nothing more of the first.
- **Erasure.** A sailing's altered details, a hold's, an amendment's and the customer had left every file 36 s after the retirement, at a retention of 5 s.
- **Hostile text** in the CSV: [YD1](../bugs/yd1-a-formula-after-a-semicolon.md). Control characters stay in it as they are. The list for people escapes them.
- **[YD2](../bugs/yd2-ended-holds-behind-a-leap.md),** once fixed: 20,000 holds ended behind one that a reboot had put off. Its sale, a cancellation and the list were right.
- **Sleep.** A consumer that stayed, or called again every 4 to 6 s, woke no route, also through new gateways. The wakes were the same with no consumer. But one whose calls lasted under 1.5 s woke routes again and again, once they had been awake. We think that a position gets the log's end only from a wait that runs out, after 3 s. That was not traced.

**Not tried:** several machines, PostgreSQL, heavy load, a backup or a deletion amid writes, clocks that go back, more than 256 holds that are put off, and a real spreadsheet. The Go client was met only through the commands, and `Follow` was only read.

## The tests that were rewritten

| test | change | verdict |
|---|---|---|
| `e2e.TestNoRouteOfAnOldClusterStaysAtVersion1` | `LeastVersion()` for 2 | As strict for routes left behind. It would now pass if `LeastVersion` itself were lowered, which the tests of the new calls would not. |
| `leapAhead`, `TestAnUpgradeReturnsOnceItsSnapshotsAreStored`, `TestTheLossOfALoneNodesSnapshotCanBeAccepted` | upgrade to the present version | As strict: each names the version that routes have, as before. |
| `e2e.wantListedAndAmended` | also alters | Stricter. |
| `api.TestBadRequestsChangeNothing` | `POST` for `PATCH` as the wrong method | As strict. It has more cases. |
| `api.TestNoCallTakesWhatItWouldIgnore`, `api.TestScripts` | take the new calls | As strict. No old script has changed. |
| `ledger.TestFormatOfTheLedger` | `Raise(2)` for `Upgrade()` | As strict. No golden line has gone. |
| `ledger/names_test.go` | unchanged, but `Upgrade()` now means 3 | As strict of the present. Version 2's marks are pinned by the golden file. |
| `groupclient.TestASlowCallerCostsTheStreamNothing`, `TestAStreamEndsWithItsCallers` | `streams[0]` | As strict. |
| `rsm`'s test world | passes a feed on | As strict. |
| `mail.TestFormatOfLetters` | two more members that are not sent | As strict. No golden line has gone. |
| `rawapi.TestOnlyTheRightToCommandCanWrite` | a feed needs `history` | As strict. |
| `gateway.TestAProxysCustomersDoNotWaitForItsStrangers` | a larger window for its client | As strict: no check has changed. |
