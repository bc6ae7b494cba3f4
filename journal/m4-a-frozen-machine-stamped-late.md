# M4. A frozen machine stamped a hold half a minute before it was asked for

**Showed.** In the simulator. The leader's machine was frozen for 30 s, and neither of its clocks showed it. Nobody was elected meanwhile, and the peers' letters were lost.
A hold that came afterwards, through the gateway on that machine, was stamped 30 s before it began, so it would have ended that much too soon.

**Cause.** To the leader its readings of the peers' clocks still seemed fresh. A request gives a freeze away by its courier's clock, and this courier had been frozen too.

**Fix.** A request from the leader's own machine waits until a quorum of clocks, not all that machine's, has been read since it came ([neighbours.go](../internal/node/neighbours.go)). If they show a leap, the older readings go.
One round of heartbeats is under way at a time, and serves all who came before it.

A request from *before* a freeze may still be stamped with the time before it. That time is one at which the call was open, and no program can tell it from a freeze just after the stamp.

**Cost.** None for a lone machine, or for gateways on machines of their own. A call to a leader on its gateway's machine takes a round trip more. In the simulator, with mail of 1 ms, that was 2.8 ms,
and 17 letters for 7 at 20 calls a second, or 11 for 4.5 at 500. If too few peers answer, such a call waits up to 1.5 s. A gateway on another machine that was frozen along with the leader's is a second wrong clock, and is not covered.

**Test.** `sim.TestAFrozenMachineStampsNothingLate`.
