# A review of some rewritten tests, and of VS2's fix

A model tester who had written none of these did this. Its verdict on the two proofs is [beside them](../decisions/two-assumptions.md#the-review).

## Planted faults

| test | fault | outcome |
|---|---|---|
| `limiter.TestOnlyADeadServerLosesItsConnection` | no user timeout; no keep-alive | each fails its own case |
| `TestALinkThatIsCutAsItOpensIsSoonDialledAgain`, in `remote` and `natsbox` | K134's fix undone | both fail, at 10 s |
| the first of those | the rules drop nothing | fails, with "no packet was dropped" |
| `postgres.TestTheServerEndsTheSessionsOfAShardThatHasLostPower` | the server's default keep-alive | fails |
| `postgres.TestAShardLeavesADeadMachineForTheNextInTime` | the ordinary dialer | fails, at 18.6 s |
| `chaos.TestAFaultFindsALeaderThoughItsFirstLookFallsInAnElection` | one look | fails |
| the samples of the card and the manifest | a member is renamed; an old format is refused; an empty member of a manifest is written | each fails |
| the card's samples | an empty member is written | **passed,** since format 6 had only a full sample. It fails with the sparse ones that have been added since. |
| the `wire` tests | a damaged number passes for an old protocol | fail |
| `e2e.TestACustomersDetailsAreErasedAfterARetirement` | dead rows stay in tables; a shard never purges | each fails |
| that, and `TestWhateverIsDeletedLeavesEveryFileAndNothingElseDoes` | a blob file's free pages are not zeroed | **both pass.** The new search finds all that the old one did, so it is not the cause. [A later test](../decisions/freed-bytes.md#what-went-wrong) sees it. |

**The search.** 600,000 markers were packed into S2 pieces, 2,000 to each. The old search missed 153,913, nearly all where each had the same neighbouring bytes. The new one missed none, and each left at least 4 of its 19 traces.
That is a matter of chance, and no proof. A trace does not show that text is kept whole, so the test of a customer's details now reads those back too. The test of streams already compared every byte after a restore, and passed. No lost append was planted.

## Trust, on real processes

| setup | after a power cut in which one of five shards' machines dies |
|---|---|
| the setting is in the file | serves |
| the flag is only on a keeper's machine that has joined | serves, and the crowd's record is right. Waits once the flag is taken away in a full stop. |
| the flag is only on the machine that dies | **waits,** though 0.3.0's manual said that a value outlasts its machine. That is VS2's stated cost, and the changelog has the step. |
| a short flag on a seed with no keeper, which comes up late, and a long wait in the files | waited: [YA2](../bugs/ya2-a-longer-wait-for-trust-stuck.md), fixed |
| machines joined while the flag was on, and have replaced the first five since it went | trusted unasked: [YA1](../bugs/ya1-joined-machines-copy-a-flag-of-trust.md), fixed |
