# QF3. No check could serve as a probe of one machine

**Showed.** `/readyz` and `/healthz` judge the whole cluster. As probes, they kept a StatefulSet with ordered start from ever starting, took every gateway away for one sick route, and let a rolling restart go on while records had yet to catch up. The admin port was also closed while a machine compared its stores with the seeds'.

**Fix.** `/livez` and `/readyz/machine`, on an admin port that outlasts instances. [The decision](../decisions/kubernetes.md) has the options.

**Test.** `e2e.TestProbesMeanThisMachine`.
