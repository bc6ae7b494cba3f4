# The work for 66 machines, attacked

Three model testers who wrote none of it read the changes after `cb150877`, and attacked them on real processes for 25 to 35 minutes each. Their cores were crowded, so each find has a control.
**None lost a write or sold a seat twice with these changes.** [The list of bugs](../bugs/README.md) has their finds, as DB1 to DB3, DC1 to DC3 and DD1 to DD4. All but DD1 came from a fix.

An outside checker ran twice on six machines and three times on fifteen. Only limits of time broke, on full cores and with no control.
They did not see the fixes for their own finds, nor DA2's and DA3's.

## Edited tests that they judged weaker

| test | how | since then |
|---|---|---|
| `sim.TestACallThatLeadersDiedBesideIsSoonAnswered` | Leaders die before they name the call. | The old story is back, as QM4's expected failure. |
| `groupclient.TestOnlyACallThatStandsNamedIsBarred` | It has no case in which a call is named and the same leader is elected again. | Unchanged. |
| `sim.TestANewKeeperWakesNobodyAndEvictsNobody` | It restarts its keepers first. Its old form fails. | Unchanged. |
| TZ1's control, `sleepOnAHoldBeside` | It pins a worker to the machine that helps. | Unchanged. |
| `TestWorkersThatLoseAShardAreMovedOneAtATime`, `TestACandidateWhoseVotesAreLateKeepsItsTerm` | Both were new, and were narrowed with their rules. | Unchanged. |
| the simulator's check of `retired` answers | It is slightly looser, with reason. | Unchanged. |
| three tests of `rollback` | A shorter pause; a forged overload; none fails with relays turned off. | See [the budget](../decisions/one-budget.md). |

One guard is gone, `bystander-passes-over-chief-that-has-failed`. Its test is unchanged, and now passes without that rule too, since nothing is sent to a chief that owes an answer.

## Leads

- Twelve of thirteen machines were reverted, and the last had a round trip of 400 ms. It never joined, and writes were lost, before these changes too. That is probably N1. At 300 ms none was.
- After a power cut that left machines dead, routes took 7 to 11 s in six trials, on full cores.
- A census's finding that comes after its poll has ended is dropped.
- Pages that a shard holds for its witnesses count against their connection's 4 MB, and may hold up its other reads.
- Not tried: relays, which begin above 128 machines; the real clients against a gateway that has restarted.
