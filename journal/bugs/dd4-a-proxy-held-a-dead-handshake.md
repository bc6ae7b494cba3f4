# DD4. Behind sidecar proxies, routes returned 8 s after hung machines were reset (open with TLS)

**Found by** a model tester.

**Showed.** Five machines sent all their connections through local proxies. The three with mailboxes hung for 17 s, lost power, and started at once. Routes wrote 8.0 to 8.6 s later, where they had taken under 3.

**Cause.** [The second fix of QO4](../decisions/one-budget.md) gave a proof 10 s, where mail lines had 3 and shards 1.5. A hung machine's kernel acknowledges the challenge, and the reset forgets it.
The client sends nothing more that could draw a refusal, and its proxy answers the keep-alives. A mail line or a shard has only one connection, so nothing else was tried meanwhile.

**Fix.** That part is undone. HTTP keeps its 10 s, since a call that is not polite makes a connection of its own.

| hang | seconds until every route wrote, before | after |
|---|---|---|
| 17 s | 1.1, 8.5, 7.3, 8.9, 8.3, 8.0 | 4.3, 1.3, 1.7, 1.5, 1.2, 1.5 |
| 5 s | | 1.4, 3.3 |
| 20 s | | 3.5, 1.6 |

Up to six such clusters shared five busy cores.

**Cost.** A starved shard is again dialled anew after 1.5 s without a proof, and a mailbox server after 3 s. That is up to seven and three times the handshakes of clients that have no connection yet.
QO4's runs had the longer wait, and were not repeated. Late calls and mail lines still keep their connections.

**Not built.** A byte each second during the wait would draw the refusal, but not if the machine returns at another address. A second handshake beside the first would cost a starved server as many connections as giving up does.

**Still open.** A handshake of TLS has 10 s, as it had before QO4's fix. Only a unit test has shown that.

**Tests.** `natsbox.TestAChallengeThatAProxySwallowsIsGivenUp` and `remote.TestAHandshakeThatAProxySwallowsIsGivenUp`. `remote.TestAStarvedShardIsAskedForOneHandshake` has lost its case of a proof, which asked for the wait.
