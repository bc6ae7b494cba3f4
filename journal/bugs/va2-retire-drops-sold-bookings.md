# VA2. `mayfly retire` dropped paid bookings with no question

**Showed.** One mistyped name dropped a sailing's sold bookings for good.

**Found by** a model tester, who tried `17bf798e` as a new user would.

**Cause.** Retiring was meant for sailings that had sailed, but nothing knew when one did. Only a live hold stopped it.

**Fix.** Two parts. The ledger refuses with `not_departed` while a sailing has sold bookings and a `departs_at` that has not come, whoever calls. And the command reads the sailing first, and without `--yes` does nothing if any seat or pool is taken. `mayfly cancel` asks in the same way.
If the read shows a held seat, the command says `holds_live` itself. Left to the route, the hold could be sold before the write came, and then dropped.

**What is left.** A booking that is both held and sold between the command's read and its write is not seen. [K215](k215-retire-decided-by-a-read.md) has closed that with a condition in the call, and the command no longer reads. A bare `DELETE` of a sailing with no departure still succeeds, since programs rely on it.

**Test.** `TestRetireAsksBeforeItDropsASoldBooking` in `cmd/mayfly`, with the guard `retire-asks-before-it-drops-a-sale`.
