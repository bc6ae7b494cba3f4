# A keeper that abstains must leave the shifts alone

Twice in one run of [the attack on sleep](attack-sleep.md), routes had no leader 6 s after cut links were mended, and `/readyz` refused.
We first took that for a fault of the view, since every probed route wrote within 0.6 s. But the gateways' logs had calls to a sleeper that waited 7 s, until 9.6 s after the fault.

## The cause

Both times the keeper of the shifts had missed workers that another heard, so it abstained for ten seconds. It then launches nothing, but it still answered each report by recalling the nodes that it had not seated there.
Its seating was stale, as it is when its order to sleep was lost in the cut. So its stand-in started a route's nodes, and it sent them away, about once a second until it judged again.

It also showed as down the routes that its stand-in had put to sleep.

The logs do not record recalls. They show the abstention, and claims that rise with no fencing until it ends. The simulator stages the lost order, and its calls wait as long.

## What each change gained

In 120 simulated runs, ten routes had two to four keepers. The keeper of the shifts lost its mail with random machines for 2 to 5 s.

| | runs with a call over 5 s after the fault | slowest call | longest that routes were shown as down, after those 5 s |
|---|---|---|---|
| before | 14 | 10.4 s | not measured |
| it recalls no node of a shift unless it judges | 0 | 1.6 s | 8.2 s |
| and it shows none as down while it abstains | 0 | 1.6 s | 3.0 s |
| nor for the 3 s in which it wakes them afterwards | 0 | 1.6 s | 1.0 s |

The stand-in still shows a route that is really down. What is left is not traced: `/readyz` may refuse for up to a second in all.

We did not build the other design, in which it forgets the shifts when it abstains. It would then have no workers to listen for, and could not tell whether its fault lasts.

The tests are `sim.TestAKeeperThatAbstainsSendsAwayNoNodeOfItsStandIn` and `sim.TestAKeeperThatAbstainsTakesNoSleeperOfItsStandInForDown`. Each has a guard.

A second reader found no fault in this. Launches, offers, wakings and orders to sleep all wait until the keeper judges, and it then checks every sleeper for its stand-in's timers.
One cost was not named above: a route that is really down passes for asleep for those 3 s, since the stand-in has given the shifts back.
