# TL2. Every check passed while the only gateway had no mail

**Found by** a model tester, on real processes. A firewall kept one of two gateways from the mailbox servers. `safe-to` let the other be stopped. No call then got through, and `/readyz`, `/healthz` and `status` passed.

**Cause.** A gateway counted as working if its internal port answered.

**Fix.** It is asked whether it is connected to any mailbox server, and `status` names one that is not.

**Cost.** None.

**Test.** `admin.TestAGatewayWithoutMailDoesNotWork`.
