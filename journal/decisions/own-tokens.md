# Who gets the cluster's own tokens (K142)

**Problem.** Two tests were expected to fail for two releases. A library client's `cluster.json` had the store and mail tokens, with which it could write any record and forge any message.
And without TLS, whoever listened at a stopped machine's ports was sent the store, mail and control tokens by the other machines.

## A port proves itself first

| option | verdict |
|---|---|
| TLS on every own link, always | It closes all of it, but every byte of the peak pays, and a shard relays each TLS connection through a socket pair. Not measured again. |
| The client signs a server's nonce, and never sends the token | No extra round trip for NATS. But the stranger is still believed: it could confirm writes that no disk has. |
| A token that is derived for one address | The stranger presents it when the real server is back. |
| **The server answers a challenge, and then gets the token as before** | Chosen. One more round trip for each new connection, and nothing for each call. |

The proof is an HMAC of the challenge and the server's name: its machine, or its shard's number. Without the name, the stranger could fetch a proof from any machine that runs.
Each protocol carries it in its own framing, so that another release still gets a clear refusal, and HTTP's checksums tell a flipped bit from a wrong secret. Servers still take a token with no challenge, as from curl.

**What is left.**

- *The booking and admin tokens.* The contract has any HTTP client send them in its first request. Nothing that a server does can come before that, so only TLS helps.
- *Callers that name no machine:* `--join`, which may go through a load balancer, the call back to a joining machine, and a restore's question to old addresses. They cannot tell a relay from a balancer. To close it, each message would need its own MAC, which is TLS. This stays open as K142.

## A library client is a guest

Its tokens are HMACs of the real ones, so servers need no new setting. A server makes a proof under each, so a guest cannot pose as a server to an insider.

- **A shard** lets a guest read its copy of the list of routes, and hangs up on anything else. A library client used to write those copies after a creation, and asked a keeper only if that was slow. It now always asks, and that code is gone.
- **A mailbox server** lets a guest publish only under subjects with `~guest`. NATS cannot judge a letter's content, so workers and keepers listen there too, and take only calls, wakes and cues. Of the catalog's commands they take only creations. A guest's replies go only to a mailbox with a guest's name, or it could have a gateway take its answer for a customer's.
  To end every subject with the sender's kind would have saved the second subscription, but put a wildcard on the path of every booking.

A guest may subscribe to anything. That shows it no more than `History` does. Guests share one token, so they can mislead each other. With an outside NATS the card has the operator's login, whose rights are the operator's to limit.

## Why a worker stays trusted

A worker runs the user's state machine, and computes every answer of the routes that it leads. Any slot's successor is the same program, and workers are replaced every ten minutes. So a hostile program comes to lead every route, and can sell a seat twice with whatever token it has.
Tokens for single records would limit only a fault in one worker, and the fence does that already.

## Cost

A round trip for each new connection in the clear, which a new worker pays once for its shard and its mail, side by side. One more subscription for each listener of a worker or keeper. `Client.Create` waits for a keeper, as its group's first call always did.
