# The front half again

Gateways, mailbox servers and the generator took 11.5 of the 25 busy cores at [the peak](the-peak.md), whose bursts queue for cores.

## A server for each crew

A lane made its home on the emptiest of the three servers that it had drawn. With four crews and four servers, the last crew's three lacked the only free one in one cluster of four (calculated).
Two crews then [filled one server](turns.md#crews-and-gateways).

| option | verdict |
|---|---|
| The lane's number modulo the servers | One server more would change every hand, and two lists might share none. |
| Move earlier lanes to make room | It fails when all four lanes lack the same server, once in 64. |
| A fourth server in such a hand | Beckons and spares count on three. |
| **A machine's nth server wins the draw for lane n** | A server's draw still owes nothing to other machines, so lists meet as before. |

On several machines a letter goes by the nearest server of its hand, so the home matters little there.
