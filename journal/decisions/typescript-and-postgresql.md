# A TypeScript client, and the feed in PostgreSQL

**Problem.** A shop in TypeScript had to make its own keys and retries, and nothing showed how to get "my bookings" out of the feed.

## The client

| question | options | choice |
|---|---|---|
| types | by hand, with a test against the OpenAPI document; generated and committed; generated at each build | The last, with `openapi-typescript`. Nothing can be stale, and a change of the API needs no npm. Left alone, it made a hold's type `unknown`, for an `anyOf` of required members, so `generate.js` drops those. |
| calls | generated too; by hand | By hand. The work is in keys, doubt, pages and streams, which the document does not describe. |
| dependencies | a retry or event-stream library; none | None. Whether to retry depends on the API's three kinds of answer, and one reader of lines serves the feed and the watches. |
| gateways | the Go client's balancer; keep to one until it fails | The second, from a random start. `fetch` shows nothing of connections. A gateway that hangs costs the calls in flight 12 s, and one that is only slow is not avoided. |
| a failed connection | "not sent", as in Go; undecided | Undecided. A browser does not say whether it sent anything. |
| following a log | events; long polls | Long polls, so one loop pages and follows. A second read after each page checks that the last entry is still there. |

It refuses three things that JavaScript would change in silence: a name such as `..`, which a URL resolves; `NaN`, which JSON makes `null`, so that `if_revision` would be absent; and a redirect, which can make a write a `GET`.

The sources compile against the DOM's types without Node's. The booking API has no CORS, and none was added: a page uses its own origin.

## The example

- **Upserts would hide a repeated change,** and so would prove nothing about "exactly once". Each booking therefore has a history that is appended to, and the test compares that with what its writers did.
- **A killed follower's commit can land after its successor has read the positions.** One option was to compare and set the position in each transaction. A session's advisory lock is one line, and makes a second follower a standby. It needs a real session, so no pooling by transaction.
- **A customer's text may have a NUL,** which `text` and `jsonb` refuse. One such booking would stop the feed for good, so the columns are `bytea` and `json`.
- "My bookings" is a command, and no web server, which would need a login.
