# CL12. Six small breaks in the gateway and its client

**Found by** a model tester.

| showed | cause | fix | test |
|---|---|---|---|
| The 503 for a slow head had no `Retry-After`. | It had headers of its own. | It gets every refusal's. | `gateway.TestAHeadThatComesTooSlowlyIsToldToRetry` |
| 4.5 KB in 150 headers got 400 over HTTP/2. | HPACK's count adds 32 bytes for each. | They count as in HTTP/1.1. | `gateway.TestBothVersionsTakeTheSameHeads` |
| An empty line after a POST brought an unasked 400. | net/http skips one only after a POST of its own. | The plain path skips it. | `gateway.TestAnEmptyLineAfterAPostIsNoRequest` |
| A sailing's events came under 40 ms apart. | Only the starts of reads were paced. | Events are too. | `gateway.TestAViewsEventsKeepTheirDistanceAfterASlowRead` |
| A path with `%2F` and a bare bar got 404 over HTTP/1.1. | `EscapedPath` encodes such a path afresh. | The path is taken as it came. | `gateway.TestBothVersionsTakeTheSameHeads` |
| A lone call took 2.1 s to leave a vanished gateway. | The first ping waited a second. | It is due at once. | `balancer.TestALoneCallSoonLeavesAVanishedServer` |

**Cost.** An event after a slow read may be up to 40 ms later.
