# BE8. A write that had taken effect was called refused

**Showed.** In Chromium, a hold's answer was lost and its token rotated. The browser sent it again within one `fetch`, and the call threw a plain 401.

**Found by** a model tester, on real processes. The second way was found while fixing it.

**Cause.** The TypeScript client took one `fetch` for one sending.
Both clients also judged the reason for which their caller had cancelled a write as if a gateway had answered it. Under an `errgroup`, that is another call's refusal, so one `seat_taken` made the writes beside it seem refused too.

**Fix.** A refusal that can differ between two sendings settles a write only with Node.js's own `fetch`. A caller's reason never does.

**Cost.** In a browser, or with a `fetch` of the user's, a write with a wrong token or route throws an `UndecidedError`.

**Test.** `client.TestAnotherCallsRefusalSettlesNoWrite`, and two cases in `e2e/testdata/typescript/mocks.ts`.
