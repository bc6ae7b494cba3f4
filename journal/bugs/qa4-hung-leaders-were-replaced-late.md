# QA4. Hung leaders were replaced more slowly than a call could hang them

**Showed** when quicker elections shifted the simulator's seeds. The two tests of [K121](k121-a-call-that-ends-its-worker.md) passed with their own four seeds, and failed in 5 of 48 runs with others: a write waited over 5 s.

**Cause.** A call that hangs its leader takes another every half second, until the gateways have found it. The keeper called a worker's roll only 1.3 s after its last report, so the route was soon without a majority.

**Fix.** The roll is called at once for a worker whose route has elected another leader, if it has not said so itself.

**What is left.** 3 of 96 runs still miss the 5 s, which belongs to K121.

**Tests.** `sim.TestACallThatHangsOrEndsItsWorkerStopsNoOther` and `TestATimerThatHangsOrEndsItsWorkerStopsNoCall`, unchanged.
