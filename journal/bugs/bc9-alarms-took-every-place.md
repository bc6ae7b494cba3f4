# BC9. Routes with alarms took every place

**Found by** a model tester. Twelve routes slept, with room for six. One cancellation broke a journey at each of nine homes. Six of those stayed awake for good, calls to the others got 504, and `status` said that all served.

**Cause.** A leader with an alarm always said that it had work at once, only so that operators would go on seeing the alarm. And a sleeper counted as serving, however long it had waited for a place.

**Fix.** Such a route falls asleep when a place is wanted, with its timers set as for any sleeper. Its alarms go into its note, from which this keeper and any later one show them.
A route that has been in line for 9 s is shown as down, with the cause `no_place`. See [the decision](../decisions/places-of-routes-that-wait.md).

**Cost.** The note and the order to sleep have two more fields. A new keeper shows a sleeper's alarms only once it has read its records. `/readyz` fails while a route is shut out.

**Tests.** `sim.TestRoutesWithAlarmsGiveWayAndKeepTheirAlarms` and `sim.TestARouteThatFindsNoPlaceIsShownAsDown`.
