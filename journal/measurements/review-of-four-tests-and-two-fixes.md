# A review of four rewritten tests, and of two fixes

A model tester who had written none of these compared each test with its form at `17bf798e`.

| test | change | verdict |
|---|---|---|
| `e2e.restoreEach` | After any failure of `restore`, it tried again with `--misdated`, if the backup's date was in the future. | **Weaker:** a restore that failed once for another reason passed. Mended: the date alone decides the flag, and there is one try. |
| `e2e.TestATableThatWasCopiedAmidWritesKeepsWhatCameBefore` | It also demands the backup's warning. | Stricter. |
| `cli.TestAManifestKeepsTextAsText`, which is newer than that | Three texts that begin with a tab or a line's end have left it. | As strict: `TestAManifestHasNoFormulaWhereverItIsSplit` has all three, with their exact output. |
| `streamapi.TestAnOutagePutsOffAnExpiryByNoMoreThanItsLength` | Version 2 keeps the old limits. The present version may end the stream 1.3 s later. | **Looser by 1.3 s,** which is the price of K149's fix, and in the manual. At five phases of the check, streams ended 0.8 to 1.2 s past the old limit, so it cannot be much tighter. The lower limit is as it was. |

Two fixes were only read.

- **[YC2](../bugs/yc2-streams-with-a-ttl-kept-routes-from-waking.md).** No fault was found. Each group that gives up its place is checked again, and one that keeps time holds up no visit.
  A follower of such a group knows no end of its log that the keeper has, so it wakes the group again at once, and races with the caller for whom room was made. That was not staged.
- **The cuts of a listing.** No fault was found. The caller takes only cuts that lie in order within its range, so any shares cover it exactly. The one shelf that is neither unclaimed nor has `RewriteLog` is `solo`'s, whose store in memory loses no value.

## A later review

Another model tester read the tests that were edited with the speed work, the witnesses and journeys. None had lost a check of safety. The limit on `chaos`'s clusters was fair, but hid [ZM2](../bugs/zm2-a-starved-cluster-recovers-late.md). Three were too weak, and are mended:

| test | what it lacked |
|---|---|
| `gateway.TestAnAnswerThatTheSocketHasNoRoomForIsSentWhole` | It did not check that the socket filled, nor hand the connection to net/http. It still has fewer kinds of request than it had with a mock. |
| `wal.TestALongValueIsLetGoOnceItIsStored` | Its frames are never used again. `record.TestAScratchThatIsUsedAgainLetsGoOfItsValues` covers those. A spare frame still keeps its encoded body. |
| `witness.TestAnUpgradeIsRepeatedAfterTheWayBack` | A restored folder passed with any other error. |

`instance.TestAStartWaitsOnceForASeedThatIsSilent` failed now and then under the race detector. It wrote to a list and a timeout that its running machine read.

The guard `feed-lists-no-lapse-that-it-will-tell` was caught only by chance, since its test seldom had a lapse within a listing. It now has `gateway.TestLoansThatLapseWhileTheyAreListedLapseOnce`. The older test is unchanged.
