# BM9. A new consumer got a third of a route's sales refused

**Found by** a model tester.

**Showed.** While it listed 120,000 holds from a new leader, 115 sales of 331 got 429.

**Cause.** Each item quotes its hold, from another block. A page fetched and pinned 2,500 of those as a customer's call, and so took all that customers are allowed.

**Fix.** A page pins about 4 MiB. Pages fetch as background work, and their pins have a limit of their own. None of 366 sales was then refused.

**Cost.** That consumer lists 2,200 cold bookings a second, for about 4,000. A worker may pin 24 MiB more.

**Test.** `rsm.TestPagesGetNoCustomerRefused`.
