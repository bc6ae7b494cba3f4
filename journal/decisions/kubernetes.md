# Probes, and the chart for Kubernetes

## What "ready" means

Kubernetes uses one bit for four things: whether a pod gets traffic, whether the next pod may start, whether a rolling update may go on, and whether another pod may be evicted. `/readyz` judges the cluster, and is wrong for all four (QF3).

| option | why not |
|---|---|
| The port is open. | A rolling update would go on while records have yet to catch up. Three such restarts leave no majority of trusted records ([safe-to-stop.md](safe-to-stop.md)). |
| That, and `mayfly safe-to stop --wait` as a `preStop` hook. | A hook only delays: the pod is killed at the end of its grace period, whatever the answer. And in an outage every deletion would wait that long. |
| The machine has joined, and its records have caught up. | It waits for other machines, so an ordered start never ends, neither on the first day nor after a full stop. |
| The same, but any machine that has not joined is ready. | A revision whose pods are cut off would be rolled out to all six. |
| **The machine has done all that it can by itself.** | Chosen. |

These were reasoned through, and only the last was built. It has three parts:

- A machine that has not joined is ready if the seeds wait too, or are known to be absent: their names do not exist, or they refuse the connection. Silence from all may be its own fault.
- One that has joined waits for its records, but only for those whose group has a trusted majority. So a sick route can hold back only a minority of its machines, and only after they have restarted.
- Once that has passed, only its gateways count. Equal disks fill together, so a check of the shard would take away every gateway just when reads and deletions are wanted.

No answer rests on any of this. A wrong "ready" costs availability at most.

Liveness is [the watchdog's check](watchdog.md). It needed an admin port that stays open, which also removed the lock that let `init` have its answer before the port changed hands.

## The chart

| question | chosen | what lost |
|---|---|---|
| Zones | One StatefulSet of six, spread by the scheduler. The cluster file names no zones. With at most two machines in a zone, none has a majority of a route's records, of the seeds or of a panel. | A StatefulSet for each zone would let the file name them, and allow more machines. But an upgrade would roll all three at once, which stops half the machines. A disruption budget does not hold back updates. The price is a fixed size, and mail that does not keep to its zone. |
| Order | `Parallel`. | With `OrderedReady`, a pod in a dead zone keeps every later one from being made again. The price, seen on a real controller: an update went on although another pod was not ready. |
| Founding | `kubectl exec … mayfly init`. | A hook or a value would run again at a reinstall, and a tool that renders the chart cannot tell an install from an upgrade. |
| Stale names | No pod is ready for `dnsCacheSeconds`. | `minReadySeconds` holds back updates, but not evictions. |
| Backups | A second container with `--sidecar`. | A backup reads a machine's data folder. A pod of its own that shared the volume would pin that to its node. A container that exits makes its pod unready, and `backup --every` exits before a founding. |
| Scraping | One `ScrapeConfig` for the admin Service. | A `ServiceMonitor` scrapes every pod, and each answers for all. |
| The alerts | A link to `deploy/alerts.yml`, which Helm mentions at every command. | A copy would go stale. |

The tests are a module of their own, since Kubernetes' types would add some twenty modules to Mayfly's. Helm is built with `go install`, in 64 s on 12 crowded cores (6.6 minutes of one).

### What was run

A wrong guess: that a restarted machine joins at once, and is unreachable until its name follows. It waits, because the seeds must reach it by name. With names that lag 3 s, it served after 4.6 to 5.1 s.

`charttest.TestARollingRestartAtNewAddressesUnderLoad` ran on 12 cores at a load average above 100, so its waits mean little. In the first 65 s of one run, with 313 writes a second, 20,633 writes and 20,639 reads were all answered, and all rightly. 44 were retried, and the longest gap on a route was 1.7 s.

With three such clusters at once, at a load average near 200, the longest gaps were 2.8 s in the rolling restart, and 2.6 s at the loss of two pods. One such run failed†: two pods were lost as the load was being prepared, and a route had a gap of 7.6 s. No answer was wrong. The generator was itself up to 2.8 s late, so the cores are the likely cause, but that is not proven. Run alone, the test had gaps of 0.9, 1.0 and 1.4 s. With the loss moved into the preparation on purpose, two runs had 0.2 and 0.4 s, and a third found QF4. So these tests now run on the cores of the timed tests.

Without the wait for records, `e2e.TestProbesMeanThisMachine` fails.

A model tester ran the page's `kubectl` and `helm` commands, but for those of a restore, against the API server, scheduler and controller manager of Kubernetes 1.34.3 and Helm 4.3.3. The nodes were only objects, and the pods' states were set by hand.

- The pods were admitted under the `restricted` standard.
- With two zones, two pods were scheduled, which was [a bug](../bugs/qk3-a-lost-zone-kept-pods-out.md). With three of 4, 3 and 2 nodes, two went to each zone.
- A second eviction was refused until the first pod was ready again.
- An update replaced pod 5, and waited for it to be ready before pod 4.
- `stopped=true` and `helm uninstall` kept the claims.

`kubectl exec`, `logs`, `wait` and `rollout status` need a kubelet, and were left out, as was `docker`.
