# Getting round a slow or vanished gateway

The Go client stayed with one gateway until a call failed. So it never left a slow one, and left one that had vanished only after a
timeout of 12 s. `mayfly bench` did not show this, because its generator had a choice of its own. Now both use
[`balancer`](../../internal/health/balancer).

| option | verdict |
|---|---|
| The less busy of two, and nothing else | The generator's old rule, and the only loser that was measured (below). A stuttering gateway still gets calls whenever it has none in hand. |
| Timing the calls | A slow route or store, or a long poll, is charged to whichever gateway carried it. Real calls must be risked to see a recovery. |
| Hedging every late call | A slow route is asked twice, and an overload grows, unless a budget is added. With two gateways over a third of the calls could be late, which no small budget covers. |
| **Pings that the gateway answers alone, then the less busy of two** | Chosen. A call is repeated only when its gateway has left a ping unanswered for 0.9 s while another answers. |

A gateway is avoided when its pings average over 5 ms and three times the median gateway's, and until they have not for 2 s. If that
would leave fewer than half, the slowness is following the load, and all are used for 4 s. My first version kept its old verdicts through
that truce, and a test on made-up time caught it passing the load back once more.

## Measured

All on a **busy** 32-core machine (load average 40 to 55), with one short run of each, so the ratios are rough. Write p99 is in ms, before
the fault and from 5 s after it began.

| | stuttering | vanished |
|---|---|---|
| the generator's old rule | 40.4 → **128.5** | 30.5 → 31.4, with 129 tries failed and a gap of 1.3 s |
| the generator with `balancer` | 37.4 → 31.2 | 30.5 → 31.2, with 29 tries failed and a gap of 0.7 s |
| the Go client, from when it avoided the gateway, which was within 1 s | 24.6 → 24.5 | 24.5 → 25.7; the longest write took 0.94 s |

    mayfly bench --scenario stutter-gateway --gateways 2 --routes 20 --nodes-per-worker 20 --rate 500 --duration 30s
    go test ./e2e -v -run TestTheClientGetsRoundABadGateway -gateway-phase 20s

With `--gateways 4 --routes 100 --nodes-per-worker 100 --rate 8000 --past 0 --duration 20s`, the old rule went from 39.4 to 129.0 and the new one
from 38.9 to 39.2. The generator took 0.83 and 0.87 cores. The peak was not run.
A gateway that sends 60 ms late was tried only on made-up time, in [the client's tests](../../ferrybook/client/gateways_test.go).

## What it costs, and what it cannot see

A client pings each gateway at most ten times a second. With no new calls that falls to once a second, and after 15 s it stops. A choice
takes 130 ns, and allocates nothing.

Pings do not show a gateway that is slow only towards the mailboxes. Such a one has more calls in hand, and so is given fewer, but some.
Nor can a client tell apart the gateways behind one address, whether that is a load balancer's or a shared `--listen` port.
