# Restarting an `up` that hangs

**Problem.** If `up` hangs on every witness, every route stops until someone acts ([A38](../bugs/a38-three-ups-that-hang.md)). A service manager restarts only a process that has ended.

| option | why not |
|---|---|
| Shards become each other's witnesses. | A second copy of the witnesses' rules, for one rare fault. A hung `up` would still restart none of its servers. |
| A child watches `up`, and kills it. | Something must start it again, so it takes a service manager anyway. Without one, it turns a pause into a stop for good. |
| A timer in `up` feeds the manager's watchdog. | It sees a stopped process, but not a deadlock or a port that accepts nothing. |
| **`up` feeds it after each answer from its own control port.** | Chosen. |

The probe is the question that a shard asks a witness, on a new connection, once a second. So it passes the listener, TLS, the token and the witness's lock.
A machine that has not joined refuses it, and that counts as an answer: a restart would not bring the seeds back. Nor does the probe touch the data folder, since a restart cures no disk.
The messages are sent by `github.com/coreos/go-systemd`, which etcd uses too.

**The price.** One hung `up` used to cost nothing, since its shards speak for it. Now its shards restart after 20 s, and their records rejoin. Beside two dead machines, that [takes an operator](trust-disks.md).
A shorter time would end A38's outage sooner, and would take more pauses of virtual machines for hangs. The 20 s are reasoned, not measured.

**Test.** `supervisor.TestTheWatchdogIsFedOnlyWhileTheProbeIsAnswered`, and `e2e.TestAServiceManagerRestartsAnUpThatHangs`, which plays systemd's part. systemd itself was not run. A38's tests have no service manager, and are as they were.
