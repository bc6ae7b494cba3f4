# Two legal steps that the simulator's checks did not know

**Showed** as three breaches of safety in `sim.TestSeedsWithSleep`. Mayfly did what its manual says in each, and was not changed. No seed, fault or limit was changed either.

## A route that is placed again

Seeds 13 and 15, with healing. *One list of routes* demanded that a route keeps its first ID, and [A391's fix](../bugs/a391-created-as-its-shard-dies.md) gives a pending route a new one.
A caller can be told the first ID, but no worker ever runs that group. The library and the gateway know a route by `RouteID`, which stays, and find the new group as they find a successor.

To list only live routes would have passed, and checked less. [The check](../../internal/verify/sim/unborn.go) now follows the step, and demands:

- The new group names the first, is pending, and differs in one shard at most for each placing. No two groups come from one placing.
- No client has listed an earlier group as live, and no worker has written its records. Neither happens later.
- The earlier records are erased only once the route is live.

**Tests.** `TestACallToARouteThatIsThenPlacedAgainIsAnswered` takes the step by construction. `TestOnlyTheLastGroupOfARouteMayBeLive` and `TestAWorkerOfAGroupThatWasGivenUpIsNoticed` give the check ten breaches.

## An ID that wrong clocks refuse

Seed 31, with errands. We suspected that a sleeper had judged by a stale time. In fact the leader and a gateway shared a clock that was 830 hours behind, and a second of the three nodes was 960 behind.
That is more wrong clocks than [the promises](../../docs/promises.md) allow. An ID with seconds to live thus seemed to have over 31 days, and was refused. The model knew no such refusal.
It is not new: the story below gets the same answer at `896cd649`, where this seed passes.

*Right answer* now takes a failure only if all of this holds:

- Too many of the route's clocks have been wrong.
- The ID expires over 31 days after the time in the refusal.
- An entry with just that time was committed during the call, and the write had not been carried out by then.

*Linearizability* treats such a write as unanswered, since a late copy may still take effect.

**Tests.** `TestAnIDThatWrongClocksRefuseIsTakenOnceTheyAreSet`. `TestNoOtherRefusalOfAnIDIsExcused` breaks each condition in turn.
