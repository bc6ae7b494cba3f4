# S51. An older program's worker panics if it must store a log of over 4 MB (open)

It came with the fix for [A48](a48-a-large-memo-stops-a-route.md). Before that, the same accident stopped the route until an operator accepted a loss.

**Showed.** At `552bef5`, in a test of rejoins on stores in memory. Five records with 5 MB of log were read, and rejoined. One was then emptied, and its rejoin ended in `panic: store: invalid call: 5241965 bytes in a batch`.
It was not tried on real processes.

**Found by:** not recorded.

**Cause.** That program copies a log in one write. It can meet such a log only while programs are mixed, or after going back, and between a newer worker's rejoin from a large memo and the next snapshot.
The panic ends the worker's other nodes too. It writes nothing, so nothing is lost.

**No fix.** The older program cannot be changed. Nor can a newer worker tell whether one will run: no version of the ledger is beyond `552bef5`. To keep such a log from being stored at all is to have A48 back, on every cluster.

**The attempt that failed.** We had a log refuse any memo that would take it over 4 MB. Then an operator was offered a loss after one lost disk (`provision.TestALogThatNoWriteHoldsIsTakenAndCopied`),
and an accepted loss gave up five entries of ten that a memo had (`provision.TestAnAcceptedLossKeepsWhatMemosHold`). That is worse than a panic that loses nothing, so the fix for A48 stays.

No other way to keep the log short is safe. To store only its first 4 MB is [A47](a47-a-memo-was-taken-in-part.md), which lost writes. To drop its start takes a later snapshot, whose tables may have gone with the lost disk,
and only a leader can make a new one, which is elected with that log. To store it in a form that the older program cannot read has that one give the record up as damaged.

**Test.** `wal.TestAnOlderProgramRewritesALongLog` was expected to fail. It stands in for that program with a writer that makes no parts.

## Closed

Programs with different protocol numbers now [refuse each other](../decisions/one-protocol.md), so an older worker never meets such a log. Test: `e2e.TestProgramsOfTwoProtocolsRefuseEachOther`.
