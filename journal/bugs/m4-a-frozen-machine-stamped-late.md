# M4. A frozen machine stamped a hold half a minute before it was asked for

**Showed.** In the simulator. The leader's machine was frozen for 30 s, and neither of its clocks showed it. Nobody was elected meanwhile, and the peers' letters were lost.
A hold that came afterwards, through the gateway on that machine, was stamped 30 s before it began, so it would have ended that much too soon.

**Found by** the first search of `52f117e`, in [what the documents admitted](../decisions/admitted-limits.md).

**Cause.** To the leader its readings of the peers' clocks still seemed fresh. A request gives a freeze away by its courier's clock, and this courier had been frozen too.

**Fix.** A request from the leader's own machine waits until a quorum of clocks, not all that machine's, has been read since it came ([lobby.go](../../internal/node/clockwait.go)). If they show a leap, the older readings go.
One round of heartbeats is under way at a time, and serves all who came before it.

A request from *before* a freeze may still be stamped with the time before it. That time is one at which the call was open, and no program can tell it from a freeze just after the stamp.

**Cost.** None for a lone machine, or for gateways on machines of their own. A call to a leader on its gateway's machine takes a round trip more. In the simulator, with mail of 1 ms, that was 2.8 ms,
and 17 letters for 7 at 20 calls a second, or 11 for 4.5 at 500. If too few peers answer, such a call waits up to 1.5 s. Reads alone, at 100 a second, took eight letters between the nodes each, where they had taken none.
A gateway on another machine that was frozen along with the leader's was not covered. Since [M10](m10-two-frozen-machines.md), every gateway's calls wait so, and pay that cost.

On five real machines with a gateway each, which shared four cores, 30 routes had 1,100 customers a second and eight faults. With the fix, every route wrote through every gateway within 2.0 s of each fault's end,
and without it within 2.8 s. The gateways refused 19,600 of 225,000 tries as overloaded, for 8,600 of 222,000. That was one run of each, with a deliberate overload, and other jobs shared the cores during the second.

**Test.** `sim.TestAFrozenMachineStampsNothingLate`.
