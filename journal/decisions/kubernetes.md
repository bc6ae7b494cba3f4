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
