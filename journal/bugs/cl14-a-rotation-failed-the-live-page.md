# CL14. Rotating the booking token failed the live page's calls

**Showed.** For a fraction of a second, seat maps on the admin port got 401 with a good admin token.

**Found by** a model tester.

**Cause.** The admin port borrowed a token from the booking port's file, which `up` and the gateway each reload in their own time.

**Fix.** The admin port has a token of its own for gateways, derived from the secret. It allows only seat maps, and under `--demo` the page's bookings. Trying the file's next token after a 401 would have left a gap when the only one is replaced.

**Cost.** None.

**Test.** `e2e.TestTheLivePageReliesOnNoBookingToken`.
