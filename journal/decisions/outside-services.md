# An outside service that refuses or stalls is asked again

**Showed.** Faults that other systems' users report were tried on real processes of `cb00b65`. Three stopped every route.

| fault | before | after |
|---|---|---|
| NATS withdraws the right to subscribe for 2 s | no hold in the next 30 s | a hold 0.2 s after its return |
| the first of two name servers is silent | no hold once the workers had retired, and no word in the log. One run of two did get a hold, and we did not find out why | holds go on |
| `DescribeTable` alone is throttled, with workers on Lambda | no hold once the functions had retired | holds go on |

`up` also ended at once if a service was away or busy at its start.

**NATS** forgets a subscription that it refuses, and keeps the connection. We could have found the subject in the error's text and kept a timer for each.
Instead any complaint from the server ends the connection. The code that dials again was there, and a new connection subscribes to everything.

**Name servers.** Go's resolver gives each server 5 s in turn, and a mailbox's dial gives up after 1 s. So the second server was never asked. The options were reasoned, and only the last was built:

| option | why not |
|---|---|
| wait longer | every new worker would start 5 s late |
| cut each server off after 200 ms | a server that is only slow would never be heard |
| put addresses in a worker's payload | it misses the SDK's and PostgreSQL's names, and a name may mean another address on another machine |
| ask the next server after 50 ms, and keep listening to the first | built, in `internal/base/resolve` |

A lookup outlives the dial that asked for it, and a process uses a host's last addresses if no answer comes in 150 ms. Only an answer with addresses wins, so a second server that does not know a private name does no harm.
A new worker has no last addresses, so routes still stop within a lifetime while every name server is silent.

**`DescribeTable`** tells a function that its table is not a restored copy under the same name. The first plan was to go through the shards meanwhile, until we saw that the template's security group keeps functions from them.
An item that names the table would be restored with it. What a copy lacks is a live writer: each shard counts every second, and the head of its count now names the boot. A function that sees such a head change twice within 3 s has its table.
Once is not enough, since a paused shard can land one late write on the next table. That takes one to two seconds, which is longer than a call may. So a function that has needed it reads one item twice a second from then on, and need not ask again.
Both rules have guards. A shard that starts, and so `up`, still needs `DescribeTable`.

**At the start,** `up` repeats a check whose failure may pass, and logs the cause at once. A folder that has never run gives up after 15 s, because a mistyped address looks the same.

**Afterwards** each service was taken away whole for 20 to 38 s, on one route, once each. The first hold came this long after its return:

| fault | s |
|---|---|
| both name servers silent | 0.4 |
| NATS stopped | 0.7 |
| PostgreSQL stopped; refusing logins | 0.8; 0.7 |
| DynamoDB and S3 (emulated) answering 500; never answering | 1.3; 0.7 |
| Lambda (imitated) answering 500; never answering | 0.8; 1.4 |

**Tests.** `natsbox.TestASubscriptionThatWasRefusedIsMadeAgain`, `resolve.TestOneNameServerThatAnswersIsEnough`, `dynamo.TestAFunctionDoesWithoutDescribeTable`,
`cluster.TestAStartOutlastsABusyServiceButNotAMistake` and `e2e.TestUpWaitsForADatabaseThatStartsBesideIt`. See also [Z29](../bugs/z29-an-unanswered-call-at-the-start.md).
