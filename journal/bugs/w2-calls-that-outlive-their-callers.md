# W2. A call went on killing workers for 9.5 s after its caller had gone

**Showed.** A command that hangs its worker was given 1 s. With one node a group, five other groups were down for 9.9 s.

**Found by** the first search of `52f117e`.

**Cause.** `courier.Client.Do` returned when its context ended, and the courier repeated the call to each new leader until its own deadline.

**Fix.** The call ends with its context, and a shared read with its last caller's. That alone would bring a new bug: only a call that is late searches for the leader, so callers with less
patience than that would never find a new one. So when a call is given up, a read of the history's end goes on in its place, one for each group ([G9](g9-impatient-callers-find-no-leader.md)). It runs no machine.

**Cost.** That one small call. A write whose caller has gone is now less likely to take effect, and still may. The gateway's calls are as they were: see [api.md](../../docs/reference/booking-api.md#three-kinds-of-answer).

**Test.** In `courier`: `TestACallIsNotRepeatedOnceItsCallerHasGone`, with `TestASharedReadGoesOnForTheCallerWhoIsLeft` and `TestCallersWhoGiveUpBeforeACallIsLateFindANewLeader` for the other side.
