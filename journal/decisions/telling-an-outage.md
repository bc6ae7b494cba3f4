# Telling an outage

**Problem.** One machine died, and then the power failed. Every route was down, and a real Prometheus with the shipped rules paged nobody.
`mayfly status` exited with 0, and left out the cause in half of its calls.

There were three causes.

1. The page was `routes - routes_serving > 0`, and both came from the keepers. A keeper that has never read the catalog knows of no route, so that was 0 − 0.
2. A shard that stays down opened its control port, to say why, only between its tries. Beside a silent machine a try takes as long as the pause.
3. Some causes were only in a launcher's log: a wrong clock, no room, a worker's last words. And nobody added up that three full disks, or no gateway, is an outage while no call comes.

## Options

| option | why, or why not |
|---|---|
| Page on failed calls | That rule exists, and is silent with no traffic. |
| Write to every route at each scrape | It sees most, but costs five store writes for each route, and fills the logs. |
| Page on `/healthz` | It needs a second exporter, and passes with no gateway. |
| Ask the catalog and the servers, beside the keepers | Taken. It is done only when someone asks. |

Only the last was built.

## Decision

- `/metrics` reads the catalog and asks the shards itself. `mayfly_catalog_serving` is new, and a route whose shards are mostly full or silent no longer counts as serving.
  The rules also page for the catalog, for no keeper, for no gateway, and for one cluster that has gone while another is still scraped.
- [`/v1/outage`](../../internal/daemon/admin/outage.go) asks every server, and lists what is down, the causes and their remedies. `mayfly status` ends with that, and exits with 1.
  It is a call of its own because tools poll `/v1/routes`, which should not wait for a paused launcher.
- `status` looks for 2 s before it fails. With many routes some route is often in an election.
- A launcher reports its latest trouble. Workers write straight to its standard error, so that no pipe or goroutine stays behind for each. Only for a minute after some trouble
  does it give new workers a pipe, and keep the last line, or the first of a panic. So the first crash shows only its exit status, and a crash loop shows its words. That is also how a worker of another protocol names both numbers.

## What was run

- The tests in [`e2e/outage_test.go`](../../e2e/outage_test.go) cause each kind of outage on real processes, with no traffic. Four calls of `status` in a row must name it, and `promtool` must find a page in the cluster's real metrics.
- Full disks are tested against shards that only say so, and a wrong clock only as far as the launcher's report.
- The first incident was run again with Prometheus 2.42, and `MayflyCatalogNotServing` paged. On five machines in namespaces, 20 calls of 20 named all four shards.

**A test that proved nothing.** At first the series given to `promtool` had no `job` label, so the rule for a cluster that has gone fired in every case, and every case passed.
The opposite test showed it: a cluster that serves, with two shards and one server of three other kinds dead, must page nobody.

**Limits.** Lambda has no launcher to ask, so a function's last words are only in its log. Nothing here pages if Prometheus itself is down, or for a load balancer in front of the gateways.
