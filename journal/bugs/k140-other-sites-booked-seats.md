# K140. With no token, another site's page read customers' names and held a seat

**Showed.** The page of [XD1](xd1-other-sites-read-streams.md) read a route's log in Chromium, and made a hold.

**Found by** a reading of the manual, which admitted it. A model tester showed it.

**Cause.** The booking calls had no check of `Host` or origin.

**Fix.** That of [XD1](xd1-other-sites-read-streams.md).

**Cost.** The same.

**Test.** `gateway.TestWithoutATokenOtherSitesPagesAreRefused`.
