# A91. Reminders went on to deleted routes, and kept idle workers awake

**Showed.** By reading [A24](a24-only-others-know.md)'s fix, and by measuring it. It was never released. With four gateways, the idle workers of 60 routes took 182 millicores, and had taken 124.
With 2,000 routes on 50 nodes a worker, they took 651 and had taken 579.

**Found by** reading. The reader is not recorded.

**Cause.** A worker took a reminder for a call, and so ran the timer that measures its lateness for two seconds in every three. And nothing told a courier of a deletion.

**Fix.** A reminder starts no such timer. A gateway's or a library client's list of routes tells its courier of each that has been deleted.
A reminder also has the courier's clock now, since an older leader took the zero for a reading of 1970.
At first a deleted route's late answer could start the timer with nothing to remind, and the next route a second one. Only a route that joins the list starts it now.

**Cost.** None. A library client learns of a deletion only when it next reads the list. The admin port, which calls a route only for an upgrade or a divergence, goes on reminding that one until it restarts.
That breaks no promise: it is one message in three seconds, to a deleted group whose ID no other has.

**Test.** `courier.TestADeletedGroupIsNotReminded` and `courier.TestALateAnswerOfADeletedGroupStartsNoTimer`. The worker's timer has only a measurement, on fewer cores and beside other work: 146 millicores for the 60 routes.
