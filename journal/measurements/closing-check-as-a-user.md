# The closing check, as a user

A model tester who wrote none of the code checked two promises: programs that follow the manual of 0.3.0 keep working, but for the changelog's steps, and earlier releases' data opens whole. It then typed the pages that are new in 0.4.0.
Both promises held. Seven bugs were found and fixed, [WC1](../bugs/wc1-positions-as-windows-saves-them.md) to [WC7](../bugs/wc7-a-flag-was-called-unknown.md). The worst were [WC2](../bugs/wc2-the-ferry-page-failed-as-typed.md) and [WC3](../bugs/wc3-a-feed-under-the-wrong-name.md): two of the five new pages did not work as written.
It began at `3f2eb2aa`, on two cores, with real processes and no faults.

## Programs of 0.3.0

| compared with `17bf798e` | result |
|---|---|
| The Go API, by `apidiff` | No package or name is gone. `Tx` has new methods and `SeatMap` is no longer comparable, as the changelog says. |
| `examples/kv`, `examples/locks`, and the manual's counter, client and tests, in a module of their own | They build, their tests pass, and they give the manual's answers on a cluster. The client's examples were not run. |
| The help of 39 commands | No flag is gone, or has another type, letter or default. |
| The OpenAPI document | No path or member is gone. `expires_at` and an entry's `key` are optional, and there are new ops and codes, all only for the new calls. |
| 422 JSON members with their types, metrics with their labels, and headers, from a running cluster of each | None is gone. No alert rule has changed. |
| The old `mayfly` against a new cluster | Its booking commands work. Its admin commands are refused, and name both protocols. |

## Stored data

Each of 0.1.0, 0.2.0 and 0.3.0 wrote bookings in all five states, refusals under keys and retired sailings, on three routes. The last two also wrote streams, with a fork, a closed one, a deleted one, producers and keys.
Fourteen things were opened: each release's folder and backup of a single machine (126 bookings, 249 keys), two series, the folders of five or six machines of each release (90 bookings, 174 keys), and their backups.

In each, the log, the maps and every booking were the same, and every key gave its first answer. The lists, the manifests and the feed had exactly those bookings. Each held or sold one was amended, and one became a journey. Streams gave the same bytes from their old offsets, and took no append twice.

## The newcomer

In a fresh clone, `make run` sold a seat, and the README's `curl` gave the same booking twice and then `seat_taken`. The Linux archive, and a `go install` from a local git URL, each sold a seat outside the checkout.

`journeys.md`, `typescript.md`, `messages.md`, `examples/bank` and `examples/mybookings` worked as written.

- **Bad input:** about 110 HTTP calls, 35 calls from JavaScript, 15 commands and 9 messages. Each refusal came at once and named its cause. WC3 and WC6 were the inputs that should have been refused, and were not.
- **At the limits:** a search of 100 routes gave each of 2,500 sailings once. A sailing with 5,000 bookings of the longest text was listed, cancelled and followed into PostgreSQL.
- **Files:** about 115 variants of the cluster file, the secret, both tokens' files, the authority and the positions, and each with a byte-order mark, in UTF-16 and with CRLF. No command reads a timetable from a file. Two forms have no good message:
  - Go itself reads `SSL_CERT_FILE`, and finds no certificate after a byte-order mark. The error names the variable but not the mark. The manual now says so.
  - A secret in UTF-16 with no mark is another secret, since a secret may be any bytes.

## Not tried

Old data on PostgreSQL or DynamoDB, in a bucket, or left by a crash. Upgrades with TLS. The archives for arm64 and macOS, the container, the chart, a browser and a real spreadsheet. `--tls-cert`, NATS credentials and `cluster.json` in other forms. `make test` in the fresh clone. The operators' pages were not typed, but for deploying, backing up and upgrading.
