# WC6. The TypeScript client dropped a `Map`, or an invalid `Date`

**Showed.** From JavaScript, a hold whose `take` was a `Map` succeeded with seats and no lane. A `Map` of positions reset every route, and an `alter` with an invalid `Date` left the departure as it was.

**Found by** a model tester, who used the unreleased 0.4.0 as a newcomer would.

**Cause.** `JSON.stringify` makes `{}` and `null` of those, which count as absent. Only the types forbade them.

**Fix.** A body that has either is refused before it is sent, as one with `NaN` is.

**Test.** "what would change on its way is not sent" in `e2e/testdata/typescript/mocks.ts`.
