# BM8. Under `--demo`, the admin token could hold every seat of a real sailing

**Found by** a model tester. A `change` of one of the page's bookings named a real sailing as its leg, and held its 50 seats for a day. The call was not logged.

**Cause.** The admin port passed on any step of a booking on the page's sailings. Journeys then added a step whose body names other sailings.

**Fix.** It passes on only the two steps that the page uses, `sell` and `refund`. A later step is closed until someone lists it.

**Cost.** None.

**Test.** `live.TestTheAdminTokenReachesNoCustomer`.
