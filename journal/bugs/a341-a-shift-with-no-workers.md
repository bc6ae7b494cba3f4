# A341. At full launchers, a sleeper waited in a shift that had no workers

**Found by** [the attack on sleep](../measurements/attack-sleep.md).

**Cause.** The keeper opens another shift when the others are busy, or for its rounds. Only a lone machine's keeper is told how many there is room for.

| option | verdict |
|---|---|
| Tell it the sum of the launchers' limits | That changes as machines come and die, and other workers take places too. |
| Open no shift while launchers refuse | The first refusal comes after the shift has been opened. |
| Seat the groups of a shift that is kept out elsewhere | Taken. It goes by what the launchers do. |

Only the last was built.

**Fix.** Once a shift's launch has waited a second at full launchers, its groups that have yet to serve [move](../../internal/keeper/dynamiccrews.go) to a shift with more workers and a free seat.

**Cost.** Each such waking takes that second longer. A lone machine keeps its limit, which spares it.

**Tests.** `sim.TestSleepersShareAShiftWhereTheRoomIsNotKnown` and `TestSleepersGoOnWakingWhereTheRoomIsNotKnown`. It has not been staged on real processes.
