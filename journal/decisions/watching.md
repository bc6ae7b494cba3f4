# Pushing the log, and watching a sailing

A long poll needs a proof that its leader still leads, for each page ([following.md](following.md)). That kept followers' p99 near 30 ms, against a goal of 10.
And at an on-sale thousands want one seat map, which each could only poll.

## Who keeps a watcher's place

| option | why not |
|---|---|
| A request at the leader for each watcher, as a first prototype had | The leader's work and mail grow with the watchers. |
| The gateway pushes into a queue for each watcher | A queue needs a bound, and a rule for when it is full. That is a second way to catch up, beside reading the history. |
| **One stream for each group in the courier, from which watchers pull** | |

`mail.Tail` was already "the next decisions, with no proof". It now stays at the leader after a page, and [one stream](../../internal/groupclient/stream.go) serves every such call of a courier.
A watcher asks for a page when it has sent the last. So a slow one holds one page and needs no rule: it finds itself behind, and reads the history like anyone else.
The library's `Follow`, long polls that have been shown the end, and the simulator's followers got the stream without a new call.

| rule | why |
|---|---|
| Each page says where it starts | A page that is lost, late or copied shows, whichever leader sent it. The courier then asks afresh, so there are no acknowledgments. |
| A request ends after 300 ms of silence, or 3 s in all | The usual retries find a new leader, and a dead courier costs little. |
| The stream keeps 1 s or 256 KB of pages | A busy route sends its next page before a watcher has asked again. |
| The leader starts a stream no later than its own end | A watcher that named a far index would otherwise put all the others behind. |
| A burst of over 64 KB is read from the history by the stream | Otherwise every watcher would read it by itself. |

A watcher has a goroutine, in both versions of HTTP. We expected to need callbacks, as long polls did. But all of a gateway's watchers take 4 to 5% of its profile, rendering included, so there is one code for both.

The Go clients must notice a log that has gone back, which they did by reading each page from their last entry. They now read one such page for each stream, after its first event. A stream never outlives its group, so that check covers all of it.

## A watched read

The gateway cannot run the state machine, so it reads again: when the log shows a write to the scope, and at most every 40 ms. All watchers of one read share that, and its rendering.

- **An expiry writes nothing.** Polling each second would show it that late, and cost a proof a second for every sailing that is watched. The leader already knows the first deadline that a query has asked about.
  It now says how far off that is, as a length of time, so the gateway's clock does not matter.
- **A newcomer waits for the view's next read.** Our first design gave it a read of its own. But if that showed a hold which was released before the view looked, the view saw no change, and the newcomer kept the hold for good.

## The ETag

An index would be the obvious tag, but every write on the route moves it, so a busy route would never give a 304. The tag is a hash of the rest of the answer, and so weak.
The route is read either way, which is what makes a 304 linearizable. It saves bytes, and no proof. The hash is SHA-256, since a collision would be a wrong answer and customers choose the bytes.

## Figures

They are in [on-sale.md](on-sale.md), which also says why a view now sends to its watchers by itself, and follows no busy log.
