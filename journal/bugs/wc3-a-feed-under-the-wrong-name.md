# WC3. A feed under the wrong name was silent, or said that living routes were deleted

**Showed.** The manual's machine, typed as written, gave only signs of life at `/v1/feeds/board`. With positions, a wrong name gave `deleted` for each of their routes, which tells a consumer to drop its copy.

**Found by** a model tester, who used the unreleased 0.4.0 as a newcomer would.

**Cause.** The page left out `Name`, so the machine was named after its import path. And a feed took any route of another machine for one that does not exist.

**Fix.** The page has the method. Once the catalog has answered, a feed that has no route names the machines that the token's routes do run. A position of a living route of another machine gets `trouble`.
A 404 would be plainer, but a consumer may start before its machine's first route is made.

**Test.** `TestAnyMachineCanOfferAFeed` in `mayflytest`.
