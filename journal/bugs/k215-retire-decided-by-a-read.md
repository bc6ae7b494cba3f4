# K215 and BE4. `retire` and `cancel` decided by a read

**Found by** a model tester (BE4). K215 was what [VA2](va2-retire-drops-sold-bookings.md) left.

**Showed.** Without `--yes`, a booking that was sold between the command's read and its write was dropped or refunded. With `--key`, the command said "nothing was done" of a write that was still on its way, and then took effect.

**Cause.** The command read the sailing, and judged that itself.

**Fix.** The write carries the condition, as `?if_empty=true`, and the ledger's version 4 judges it. The commands' reads are gone, so each outcome is the route's or is undecided. A token without the right `log` no longer skips the check for journeys.

- The condition is in the query. A proxy may drop the body of a `DELETE`, and the condition would go with it.
- A condition on the index that was read would have kept the read, and a repeat with the same key would have been another request.
- No count says how many of a home's journeys are sold, and old data could not have one. So the ledger looks through 8 MiB of them, and refuses with `too_many_journeys` if it cannot tell.

**Cost.** A refusal is now logged and remembered, so the same command with `--yes` needs another key. It no longer counts the bookings. A bare `DELETE` is as it was, and drops the sold bookings of a sailing with no departure.

**Tests.** `TestOnlyTheRouteDecidesThatASailingIsEmpty` in `cmd/mayfly`, `ledger.TestTheHomeOfASoldJourneyIsNotEmpty`, and the API's script `empty.txt`. The guards are `retire-asks-before-it-drops-a-sale` and `cancel-asks-before-it-ends-a-booking`.
