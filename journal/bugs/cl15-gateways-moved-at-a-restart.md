# CL15. After a lone machine restarted, its gateways' own addresses were dead

**Showed.** A client that had the addresses from `/v1/processes`, as the manual advises, got no answer again.

**Found by** a model tester.

**Cause.** A lone machine took any free ports at each start.

**Fix.** `cluster.json` has the gateways' addresses, and `up` takes those first. If one has been taken meanwhile it says so, and picks another. Fixed ports were the other choice, but several clusters must fit on one host.

**Cost.** An optional member in `cluster.json`. A start waits a second for each port that is taken.

**Test.** `e2e.TestALoneMachinesGatewaysKeepTheirAddresses`.
