# Checksums on every link

Without `--tls`, only TCP's 16-bit sum covered most of what Mayfly's processes say to each other. A model tester flipped single bits behind that sum, and sold a seat twice in three ways
([XG1](../bugs/xg1-a-flipped-count-shortened-a-record.md), [XG8](../bugs/xg8-one-link-spoilt-two-records.md), [XG2](../bugs/xg2-flipped-orders-misplaced-a-record.md)).
The rule is now that every message has a CRC-32C, and one that fails it is a lost one. Everything already copes with those.

## The options

| option | for | against |
|---|---|---|
| TLS by default | No new format. | Every connection to a shard would be relayed through a socket pair, and people would need `--ca` for curl. It ends at a mailbox server and at a launcher, so it is not from end to end. |
| One checksummed framing under each TCP connection | One mechanism. | The admin port would have to guess who calls. An outside NATS server and Lambda speak none, so those would need more anyway. |
| Checks of each field's sense | Cheap. | A key that has become another key makes sense. |
| **A checksum in each kind of message** | It holds whatever carries the message. | Four places. |

None but the last was built, so the others have no figures.

## What each has

| message | checksum | if it fails | bytes |
|---|---|---|---|
| to and from a shard | A seal ends each body. A wrong length moves the seal, and so fails it. | The reader hangs up, and the calls under way have unknown outcomes. | 5 |
| `httpjson` | One header for the body. Another for that one, the method, path, query, status, token, instance and protocol. | The server hangs up, or the caller gets an error that is no refusal. | 59 |
| a worker's payload | A member of its JSON, from the keeper to the worker. | The worker ends, and is replaced. | 22 |
| mail | In the reply subject, over the subject, the mark and the letter. The listener also compares the subject with its own. | It is dropped. | 8 |

Curl sends no checksum, so a missing one cannot simply be refused. Three headers each say that a message is Mayfly's, and any of them demands it. The head has a sum of its own so that a stranger's body need not be read.

A dump is streamed, so only its head is summed: it has its own SHA-256, and its boot is confirmed over the shards' protocol.
A call that a shard sheds unread is answered under a number that nobody has checked. That answer only leaves an outcome unknown.
The hello and the refusal of protocols 1 to 3 are still read without a seal, so that the error names both numbers.

## Wrong guesses

- That `net/http` hands over a body as it travelled. It asks for gzip and unpacks it, and Prometheus's handler obliges, so every scrape of a server's metrics failed. The live page's tests showed it. The client now asks for no compression (`TestMetricsPassTheirChecksum`).
- That a damaged request always reaches a handler. `net/http` answers some itself, with no protocol named, which a machine would take for an older release. That is now an error of its own.

## What is not covered

- Links to people's clients and to AWS are theirs. Values have seals there, but keys and queries have only what TLS gives. For PostgreSQL, see [TD3](../bugs/td3-a-flip-on-the-way-to-postgresql.md).
- A subscription that is changed on its way to a mailbox server hears nothing there until it connects again. That is lost mail.
