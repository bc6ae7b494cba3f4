# What Mayfly 0.4.0 promises

This is what the customer's brief and the manual promise about behaviour. Speed goals are left out, and promised time limits are kept.
[Promises](../../docs/promises.md) has the assumptions, and [Limitations](../../docs/limitations.md) the open bugs that break some rows. A bug's ID has nothing to do with these IDs.

A model tester who wrote none of the code made it. The rows of bookings, journeys, the feed, messages and sleep were read against the manual of 0.4.0. The others come from the list for 0.2.0, brought up to date by the changelog.
IDs keep their subject from [the first list](promise-list-at-52f117e.md), which has the results of its time.

The brief's five promises are D1; L1 to L3; F1 and F2; O1; and U1 and U2.

The last column says what [the closing check](closing-check.md) does with a row. It *compares* its record with the promise, or with a *part* of it, or injects the row's faults and judges them *by* other rows. It does not try a row that is blank there.

## D. Durability

| ID | promise | the check |
|---|---|---|
| D1 | A write whose client got an answer with its index survives any number of worker crashes. | compares |
| D2 | It survives `kill -9` or a power cut of everything, and a restart on the same folders, in any order, carries on. A folder that is older than its landmark counts as behind. | by D1 |
| D3 | It survives while at most two of five records (one of three) are empty, old or damaged and not caught up; after they catch up, others may be hit. | by D1 |
| D4 | A decided write has been synced to disk by a majority of its route's nodes. | by D1 |
| D5 | A route's records are on different shards, and no zone has a majority of a route's or the catalog's. | compares |
| D6 | While most of a route's or the catalog's records are lost, it serves nothing and says why, never starts again empty, and goes on with nothing lost when the disks are back. | |
| D7 | Damage to one shard's files is found, never served, and mended from peers starting within ten minutes; a shard keeps damaged files that are last copies. | |
| D8 | A full disk loses nothing: the shard says `disk full`, still reads, fences, restarts and is backed up, and goes on when there is room. | |
| D9 | On PostgreSQL, D1 and D2 hold across crashes and a synchronous failover, and settings, poolers or standbys that could lose a write are refused. | |
| D10 | Data folders, databases and backups of 0.1.0, 0.2.0 and 0.3.0 open whole: every retry, read and log gives the old answer. | |
| D11 | A shard that starts empty refills by itself while its routes serve. | by U10 |
| D12 | On DynamoDB, in a bucket and on Lambda the same promises hold, and a copy of the table or the bucket is refused. | |

## L. Linearizability and right answers

| ID | promise | the check |
|---|---|---|
| L1 | A route has one order of writes: no index is given to two, and all views of an index agree. | compares |
| L2 | A call that starts after another has ended never has a lower index, unless it is a retry that gets its first answer. | compares |
| L3 | A read, a 404 or 410 too, equals the state at its index, which is at or after every call that ended before it began. | compares |
| L4 | Every write's answer is what the ledger's rules give at its index. | compares |
| L5 | No seat is ever occupied by two bookings. | compares |
| L6 | No answer shows a write that is uncommitted or that nobody sent. | compares |
| L7 | D1, L1 to L6, F1 to F3 and O1 assume nothing about clocks, delays, keepers, gateways, launchers or mail. | by L1 to L6, with right clocks |

## F. One leader, and fencing

| ID | promise | the check |
|---|---|---|
| F1 | A group has at most one leader a term: one node, and one incarnation. | compares |
| F2 | A worker takes a new incarnation before it acts, and the store rejects every write with an older one. | by L1 and F1 |
| F3 | A node never casts two votes that count in one term, though a worker wakes after a pause of 30 s. | by L1 and F1 |
| F4 | A paused worker is not killed for being replaced, and exits within 10 s of waking. | compares |
| F5 | No worker outlives ten minutes, accepts a connection, or keeps anything. | part |

## O. At most once

| ID | promise | the check |
|---|---|---|
| O1 | A request retried with the same key, at any gateway, however late, takes effect at most once. | compares |
| O2 | Until the sailing is retired, a retry gets the first status, body and index, refusals and decided 404s too. | compares |
| O3 | "The same request" ignores layout, `null` and spelt-out defaults, but not the order of `seats`. | compares |
| O4 | The same key with another request gets 422 `key_reused` and changes nothing. | compares |
| O5 | Keys of different sailings do not clash. | compares |

## U. Undecided answers, and the time limits

| ID | promise | the check |
|---|---|---|
| U1 | Without a quorum or the store, requests are delayed or refused, never answered wrongly. | compares |
| U2 | Once faults stop, every route has a leader within 5 s. | compares |
| U3 | A route whose majority is caught up, healthy and connected answers within 5 s while a minority's faults go on. | compares |
| U4 | With a store that answers within 1.5 s, a leader comes within about ten store calls. | |
| U5 | A gateway gives up on a route within 10 s. | compares |
| U6 | 429, 503 and 504 carry `Retry-After: 1`, and after any undecided answer a retry gets the one answer. | compares |
| U7 | 400, 401, 403, 405, 413 and 404 `no_such_route` or `not_found` mean that this try did nothing. | compares |
| U8 | A burst that fits, an election or a slow store only makes calls wait; a 429 takes at most 7 s, and the cluster serves again after an overload. | part |
| U9 | While the catalog is down, caught-up routes serve and their workers are replaced, and an unknown route gets 503 or 504. | |
| U10 | Any process but a shard can die, pause or run twice, and the worst that follows is delay. | compares |
| U11 | Routes work round a broken link, a slow part or a lost zone, and `status` lists what is avoided. | |
| U12 | One caller's batch, or readers of old log, do not get other customers refused or their answers dropped. | |
| U13 | After a power cut, 6 to 64 machines go on unattended without one that is dead, and eight or more without two. U2 holds then too. | by U2, with one dead |

## G. The log, watchers and ETags

| ID | promise | the check |
|---|---|---|
| G1 | The log lists each decided write once, in order from `from`, with refusals but no retry, 410 or 422. | compares |
| G2 | It has every write acknowledged before the call began, and is empty only at its end. | compares |
| G3 | Each entry's members are the write's, and are absent where there is none. | compares |
| G4 | A page has at most `limit` (10,000) entries, and following `next` skips and repeats nothing. | compares |
| G5 | At the end, a call waits all of `wait_ms` (10,000 at most), or returns a new entry when it comes. | compares |
| G6 | An entry is readable for `--log-retention`; only older ones get 410 `log_trimmed`, whose `first` can be read; trimming loses no state or remembered answer. | compares |
| G7 | A watched log sends only saved entries, once each and in order, with `id` as index, across changes of leader. | compares |
| G8 | `Last-Event-ID` overrides `from`, and resumes at any gateway with no gap or repeat. | compares |
| G9 | A quiet watch gets a comment every 3 s; trouble before the first event is a plain refusal, and later trouble, or 10 to 15 s of silence, ends it with a comment that names the code. | part |
| G10 | A slow watcher only falls behind, and is cut off once a page is unread for 10 s; beyond 65,536 watchers a gateway gives 429. | |
| G11 | A read's weak `ETag` covers all but `index` and `at`, and a 304 is never stale and has `Mayfly-Index` and `Mayfly-At`. | compares |
| G12 | A watched sailing or booking starts as new as a read, never goes back, reaches the newest state after each change or expiry, and ends on `retire`. | compares |
| G13 | `route_id` changes when a route is made again, and not on a restore or accepted loss; one watch never spans any of these. | part |

## T. Time and expiry

| ID | promise | the check |
|---|---|---|
| T1 | `at` never falls as the index rises. | compares |
| T2 | `at` is within 2 s of real time when it is stamped. | compares |
| T3 | `expires_at` is `at` + `ttl_ms`; `extend` moves it to its own, never earlier. | compares |
| T4 | A hold is expired for exactly those calls whose `at` has reached `expires_at`, but for T7, and once seen expired never comes back. | compares |
| T5 | A read that starts 2 s after `expires_at` shows the hold expired, but for T7. | compares |
| T6 | A minority of wrong clocks neither expires holds early nor stops writes, and a machine 1.5 s off runs no workers. | |
| T7 | A leap that nothing confirms shortens no hold and trims no log: a hold from before it lasts the time it had left, and up to 5 s more. | |

## E. The ledger's rules and error codes

| ID | promise | the check |
|---|---|---|
| E1 | `open` makes 1 to 5,000 free seats, or gets `sailing_exists`. | compares |
| E2 | A hold gets all its seats or none; `no_such_seat` wins over `seat_taken`; `count` takes the lowest free seats, or is `sold_out`. | compares |
| E3 | `sell`, `release` and `extend` need a held booking and `refund` a sold one, or get `wrong_state` with `state`. | compares |
| E4 | `retire` gets `holds_live` while a hold lives; after it, every call on the sailing gets 410 for good. | compares |
| E5 | Sailings are listed in byte order from `from`, without retired ones, 1,000 at most, with `next` absent at the end. | compares |
| E6 | Every decided answer but 410 and 422 has `index` and `at`, every error is a problem document with a `code`, and answers fit the OpenAPI document. | part |
| E7 | What "What is a 400" lists is a 400, a body over 64 KiB is 413, an unknown path 404 and a wrong method 405; values within the limits come back unchanged. | part |
| E8 | HTTP/1.1 and HTTP/2, with TLS or without, give the same answers. | by L3 and L4, without TLS |
| E9 | Connections get 8 KiB of headers, 10 s for a request to arrive, two idle minutes and 1,000 streams. | |

## V. Pools, changes, lists, search, the feed and journeys

| ID | promise | the check |
|---|---|---|
| V1 | A hold or a leg gets all its seats and amounts or nothing. No pool is ever overdrawn, and a read shows each pool's size and what is free. | compares |
| V2 | `open` and `alter` set all their members or none. `alter` takes away no seat or amount that is held or sold. | compares |
| V3 | While a sailing is not selling, a hold, or an `amend` that takes more, gets `not_selling`. Of several refusals, the documented first wins. | compares |
| V4 | `cancel` is one step: from its index, held bookings are `released` and sold ones `refunded`, all marked `cancelled`, and everything reads as free, for good. | compares |
| V5 | `retire` is refused while a hold, a leg or a journey is held, or while there are sold bookings and the departure has not come. | compares |
| V6 | `amend` gets all that it asks for or changes nothing, keeps the name, state and expiry, and honours `if_revision`. | compares |
| V7 | Each page of a manifest is a linearizable read, and has only bookings that match its filters. | compares |
| V8 | A booking that matches throughout is listed exactly once, however old the log is, and only the last page has no `next`. | compares |
| V9 | A search's figures for each sailing are as new as a plain read's. | compares |
| V10 | A search lists, in order, exactly the sailings that are selling and fit. A route that has not answered in 3 s is named in `unavailable`. | compares |
| V11 | A consumer of the feed that stores lines with their position gets each change exactly once, in order for each booking, and only of saved writes, through any gateway and any number of parts. | compares |
| V12 | Once it has caught up, it holds what the lists show. A sailing's changes, expiries too, come before its `retired`. | compares |
| V13 | It is reset only if its position has been trimmed or undone, and is told `deleted` only of a route that does not exist. | part |
| V14 | No sold seat is freed unasked, and a sold journey never loses a leg to expiry. | compares |
| V15 | A journey is sold whole or not at all: no leg is sold unless every leg is or will be, short of a cancellation, a deletion or a setback. | compares |
| V16 | Each leg has changed before a journey's success is answered, and each route stays linearizable. | compares |
| V17 | A journey's hold is refused only for a reason that was true, and is answered only once its seats are free again. | compares |
| V18 | A retry of a journey's call gets the first answer, until one of its sailings is retired. | compares |
| V19 | A change leaves the old journey or booking untouched until it is sold. That sale refunds it in one commit, but for the kept legs, which can only shrink. | compares |
| V20 | Within 5 s of a leg's cancellation, a held journey is released and a sold one is `broken`. None breaks otherwise, short of a setback. | compares |
| V21 | A journey expires by its home's clock, as T3 to T5 say of a hold. | compares |
| V22 | A leg refuses every write with `in_journey`. `detach` frees it only once its home has gone. | compares |
| V23 | Every journey settles with no client or gateway alive, and each leg ends in its journey's state. | compares |
| V24 | A home's list has each of its journeys once, as a read shows it. | compares |
| V25 | Journeys are decided again soon after faults stop. The manual gives no figure, so the check allows a gateway's 10 s. | compares |
| V26 | A journey that was acknowledged before a backup began is whole in it, and after the restore homes and legs come to agree. | compares |
| V27 | The feed sends an expiry within 5 s while the route is awake. | compares |
| V28 | A feed that has caught up wakes no sleeper, and a route that is down delays no other's lines. | |
| V29 | A journey's calls need `sell` on every route that they touch, and a feed shows only the routes over which its token has `log`. | |

## R. Routes

| ID | promise | the check |
|---|---|---|
| R1 | `PUT` creates a route, repeatably and without disturbing others, and after its success no gateway denies it. | compares |
| R2 | `DELETE` is repeatable, frees the records, and leaves calls with 404 `no_such_route`; after a 503 it goes on by itself. | part |
| R3 | A route that is made again is empty, has another `id`, shares nothing with the old one's zombies, and reuses no index or booking name. | compares |
| R4 | `DELETE` of an unknown name is 404 and of `$catalog` 400; `--routes` makes only routes that never existed, so a deleted one stays deleted. | |
| R5 | A new route that cannot get its record on a dead shard is placed on others. | |
| R6 | Routes beyond the workers' room, or 250,000, are refused by `up` and by `PUT` with 409. | |

## H. Healing, moves and drains

| ID | promise | the check |
|---|---|---|
| H1 | A move breaks none of D, L, F and O, uses up none of the losses that a route can bear, and costs one election (the catalog two). | |
| H2 | Records of a shard that is silent for `--move-after` (3 s at least) are rebuilt on others unattended, the catalog's and streams' too, weakest routes first. | |
| H3 | With `--move-after 0` only a drain moves records. | |
| H4 | When a silent shard returns, with any disk, unswitched moves are called off, the routes' records that moved are erased from it, and it gets its share again. | |
| H5 | Once all shards have run 15 s, records move until each is within a tenth of the mean. | |
| H6 | A move never puts more of a route's records on one machine or database, a majority in one zone, or a record on a disk without twice its size and 64 MB. | |
| H7 | A drained shard, dead or alive, gets no new record, and at `records` 0 its disk can be thrown away. | |
| H8 | A drain can be interrupted, repeated and undone; one that is stuck says why, and goes on once that is mended. | |
| H9 | A drain that would leave too few shards, machines or zones, or take an only record or a predecessor's, is refused and changes nothing. | |
| H10 | A drained machine is `gone`: it runs nothing whatever disk it has, and its admin port answers 503. | |
| H11 | `--nodes-per-worker` can change while the cluster runs, stopping each route a second or two, and changes nothing if the workers would not fit. | |

## J. Joining machines

| ID | promise | the check |
|---|---|---|
| J1 | `up --join` adds a machine with no file and no restart, and the others hear of it within seconds. | |
| J2 | A join that is repeated or cut short is harmless, no shard number is given twice, and a joined machine starts although its `--join` address is down. | |
| J3 | A join under a running machine's name or address, with another cluster's folder, or with fewer shards than before, is refused. | |
| J4 | A machine unheard for `--move-after` is `dead`; unless it is a seed nothing waits for it, and it is used again if it returns with any disk. | |
| J5 | The seeds follow the catalog's records, each runs a keeper, and they stand in for lost launchers and mailbox servers. | |
| J6 | Replaced seeds that return start nothing, and stop within seconds of reaching a machine that knows better. | |

## Z. Sleep

| ID | promise | the check |
|---|---|---|
| Z1 | A route with no call for `--idle-after` has no worker; by default none sleeps, and the catalog never does. | part |
| Z2 | Its next call wakes it, and every other promise holds across sleep. | compares |
| Z3 | Followers and watchers that only wait do not keep it awake, see its next entry, and get no false empty page. | compares |
| Z4 | A sleeper wakes by itself for timers, erasure, catching up, moves and repairs; backups and deletions wake nothing. | |
| Z5 | A sleeper with a caught-up majority wakes without the catalog, and a keeper's death delays that a second or two. | |
| Z6 | Beyond the room for awake routes (20,000 at most), idle ones sleep after 2 s, and a call with no place in 10 s is undecided. | |

## A. Streams

| ID | promise | the check |
|---|---|---|
| A1 | Every gateway speaks Durable Streams at `/v1/stream/`, with no flag and any worker program. | |
| A2 | An answered append is saved whole, in one order for its stream, and reads are never stale: D, L and U hold. | |
| A3 | `PUT` gives 201, or 200 and ignores the body if the stream is there as asked, or 409. | |
| A4 | An append repeated with producer headers or an `Idempotency-Key` is made once; the key gives the first offset, or 422 for another body. | |
| A5 | A bare `POST` that is sent once is appended at most once, though leaders die. | |
| A6 | A higher `Producer-Epoch` fences lower ones, a gap gets `sequence_gap`, and `Stream-Seq` must rise. | |
| A7 | Of appends with one `If-Match` offset or `ETag`, only one succeeds, and the rest get 412. | |
| A8 | Pages hold whole appends, offsets sort as strings, `Stream-Next-Offset` skips and repeats nothing, and `Stream-Up-To-Date` marks the end. | |
| A9 | An offset from before a deletion, or from what a restore undid, is refused and never given other bytes. | |
| A10 | A long poll waits 3 s and then gives 204; events run for a minute, and resume from the last offset with no gap or repeat. | |
| A11 | A closed stream takes no more, for good, and readers at its end are told. | |
| A12 | A JSON stream appends each element of an array, reads as an array, and drops only spaces between tokens. | |
| A13 | Trimmed, deleted and expired bytes are gone from every read at once, and a deleted path can be used again. | |
| A14 | A stream expires at `Stream-Expires-At`, or after `Stream-TTL` unused, at most a tenth or a minute late; no outage uses a TTL up; live readers keep it alive and `HEAD` does not. | |
| A15 | A fork has its source's bytes up to its offset, whatever is trimmed or deleted there; a deleted source answers 410 until its last fork goes. | |
| A16 | `/v1/streams` lists by path under `prefix`, 1,000 at most, and `next` goes on. | |
| A17 | Each refusal has its listed code and changes nothing, and calls at the limits work (2,000,000 bytes, paths of 512, headers of 255, 64 ancestors). | |
| A18 | `mayfly append` and `mayfly tail` neither lose nor repeat a byte when gateways or leaders die. | |
| A19 | Status, `/readyz`, alerts, backups and `accept-loss` treat the eight groups as routes. | |
| A20 | A `PUT` or `DELETE` that is repeated with its key neither makes a stream again nor ends a later one. | |

## K. The Go clients, the library, timers and machines over HTTP

| ID | promise | the check |
|---|---|---|
| K1 | A Go client's write with no error took effect once; with any error but `UndecidedError` it did not and never will. | |
| K2 | With the caller's key, all that the route did not decide is undecided, as is every 410, but `Retire` succeeds on a retired sailing; `--json` prints `undecided` and the key. | |
| K3 | The client retries across gateways with one key, and leaves a vanished one after about a second. | |
| K4 | `Log`, `Follow`, `Sailings` and `History` yield each item once and in order, and `Watch` never goes back. | |
| K5 | A library machine gets D1, L2, L3, O1 and U1; after `ErrInvalid`, `ErrNoGroup`, `ErrIDReused` or `ErrOverLimit` nothing has changed. | |
| K6 | A command changes its scope's keys all or none and sees no other's; one that panics or breaks a limit changes nothing, and the group carries on. | |
| K7 | With a cluster file, a library client outlasts a stop of the whole cluster. | |
| K8 | Calls at the limits work (scope and ID 128 bytes, command 128 KiB, key 1 KiB, value 512 KiB, answer 256 KiB, writes 2 MiB), and `Quote` gives a kept command while its scope lives. | |
| K9 | An ID that expires takes effect at most once, and from its time gets `ErrExpired` or 410 `key_expired`; an empty ID lasts five minutes past the deadline. | |
| K10 | A timer fires once, never early and soon after its time, through any failure, and shows in the history. | |
| K11 | Setting a timer again moves it, `StopTimer` and `Retire` remove it, and one that panics is retried after 1 s, doubling to an hour. | |
| K12 | `DeleteRange` removes exactly its half-open range, for good, and `Scan` and `Listed` yield in order. | |
| K13 | A retired scope refuses every later call, and `Now`, `Reached` and `Deadline` keep T1, T4, T5 and T7. | |
| K14 | Go readers of a log or history stop with `ErrRewound` if a restore or accepted loss undoes what they yielded. | |
| K15 | Over HTTP, any body up to 128 KiB and any scope name reach the machine unchanged, and its answer is a 200 with `Mayfly-Index` and `Mayfly-At`, under K5. | |
| K16 | Over HTTP, the same key and bytes get the first answer, other bytes 422; `over_limit` is remembered and `machine_failed` is not; a ledger route gives 404. | |
| K17 | `/history` lists each command and firing once, and keeps G2 and G4 to G9, with base64 for bytes that are not UTF-8. | |
| K18 | `mayflytest` has production's `Tx`, limits, errors and timers, and fails a machine that depends on map order, chance, `time.Now` or its fields. | |
| K19 | A message between groups is applied once, after its sender's command is saved, and in order for one name. Each reply is given once, and a client's write waits for its own messages. | |
| K20 | After a restore, an accepted loss or a revert, no message from before arrives, and `Recheck` runs in every scope that had exchanged one. | |
| K21 | A machine's own feed keeps V11 to V13 and V27. | |
| K22 | The TypeScript client has the whole booking API and the feed, and keeps K1 and V11. | |

## B. Backups, restores, lost disks and upgrades

| ID | promise | the check |
|---|---|---|
| B1 | A backup taken under load has every write saved before it began, and for each route a prefix of later ones. | compares |
| B2 | A failed, killed or partial backup never passes for whole; `restore` refuses a missing, damaged or foreign file or a used folder, and can be repeated if interrupted. | |
| B3 | A restored or copied cluster and its original never hear each other, or take each other's disks, database, machines or library clients. | |
| B4 | A disk or database of another shard or cluster is refused, and a refusal by `up` changes nothing. | |
| B5 | `up` founds no cluster without `init`, and `init` on one that exists fails and changes nothing. | |
| B6 | `accept-loss` changes nothing without `--yes`; with it, it acts once, only on stopped routes, from the best log that is left, even if interrupted. | |
| B7 | Machines and roles can be changed by the cluster file while it serves; a file that is wrong or out of date undoes nothing, and none drops or renumbers a shard. | |
| B8 | Only one machine ever runs a shard. | |
| B9 | An answer never changes, whatever program runs: one that differs, or lacks the name or version, does not lead. | |
| B10 | Each procedure in the runbook and `docs/operate` works as written. | |
| B11 | Any backup of a series restores as in B1, and the latest loses at most the interval plus one backup's time; `--every` outlasts failures. | |
| B12 | A series keeps all of the last hour, hourly ones for a day, daily ones for `--keep`, and the latest; a kill or a full disk harms no other backup, nor does pruning harm a running restore. | |
| B13 | Damage in a series is named, pruning spares the last backup before it, and `--every` finds it at its start and daily, and copies that shard again. | |
| B14 | A restore always gives a new cluster ID, and `init` names any seed that was not restored from the same backup. | |
| B15 | After a restore or accepted loss no index is given out again, all stay below 2^53, and an old booking's name leads to no other. | |
| B16 | After an accepted loss, gateways use the new group within 1 s and library clients within 10, and the old group saves nothing more. | |
| B17 | A predecessor (16 at most) is never overwritten, is in backups, and stays until dropped; `revert` goes on from its best log and keeps the other as a predecessor. | |
| B18 | `restore --in-place` makes a new cluster from the disks that are left, and changes no route's records. | |
| B19 | Programs with different protocol numbers refuse each other and name both, an earlier release refuses a folder that this one has run on, and its own backup is the way back. | |
| B20 | With one protocol number, machines and worker programs are upgraded while serving, and can go back until `mayfly upgrade`, which is repeatable and refuses until all workers have the version. | |
| B21 | A backup to a bucket keeps B1, B2 and B11, and `restore --all` restores every machine and founds the cluster. | |

## Q. Safe-to and trusted disks

| ID | promise | the check |
|---|---|---|
| Q1 | `safe-to stop` exits 0 only if every route would serve without the targets, with a keeper, mail, a gateway and room for workers. | |
| Q2 | `safe-to destroy` exits 0 only if the records that remain are enough and read back whole, and the disk has no predecessor or unfinished move. | |
| Q3 | A yes holds wherever records move afterwards, and covers sleepers. | |
| Q4 | Asked at a restarted machine, `safe-to --wait` waits until it is back and caught up. | |
| Q5 | After a full stop on up to five machines, or over 64, a route without a caught-up majority waits for all its shards unless disks are trusted; trust is off by default, and each use is logged. | |
| Q6 | `trust-disks` lets routes with most records whole go on, in 10 to 15 s, with no catalog or keeper, and loses nothing if no disk went back, even when the shard returns. | |
| Q7 | A dry run, `not_needed` and `cannot_help` change nothing, and trust covers only the shards now absent, until each disk's next restart. | |
| Q8 | `--trust-disks-after D` does so unattended, only after D, for one shard of five, with four whole records. | |

## W. Erasure

| ID | promise | the check |
|---|---|---|
| W1 | After `retire`, customers' data leaves the records and new backups within the retention, plus a quarter (an hour at most), plus about two minutes and a rewrite. | |
| W2 | After `delete`, it leaves the records of shards that are up in about 2 s, predecessors too. | |
| W3 | It leaves a shard's files within a minute more, plus 1.5 s for each MB there. | |
| W4 | A stream's deleted, trimmed or expired bytes leave the records within a day or the retention, whichever is shorter, plus about three minutes and two rewrites. | |
| W5 | It leaves a series within `--keep`, an hour and a pruning, or at the next backup with `prune --keep 0`. | |

## S. Starting, status and alerts

| ID | promise | the check |
|---|---|---|
| S1 | `up` restarts a server that dies within a second. | |
| S2 | SIGINT or SIGTERM stops all of `up`'s processes; SIGHUP and the end of its log's reader do not. | part |
| S3 | `/readyz`, on either port with no token, is 200 once every route can be served, and otherwise 503. A sleeper counts once the keeper has seen it serve, or read its records. | part |
| S4 | `/healthz` passes only if every route has a leader and majority, a test write commits, and nothing panicked in 30 s; a dead shard shows in 3 s and a silent leader in 4. | part |
| S5 | The admin views have the documented members, lag a second at most, wait 2 s at most for a silent machine, and say why a route is down. | |
| S6 | Once `up` is ready and `status` lists no node in trouble, a refill is over, and the old disk can go. | |
| S7 | The admin port reads bodies and queries strictly, and gives the documented codes. | |
| S8 | The commands and examples in the README, `docs/build`, install and deploy do what they say. | |
| S9 | `bench`, `chaos` and `check` fail if a promise was broken or could not be checked. | |
| S10 | `mayfly status` exits 1, with the cause and remedy, exactly when a route or the catalog cannot be served. | |
| S11 | The alerts page for an outage even without traffic, and fire when the latest backup is too old. | |
| S12 | Metrics mean what monitor.md says, on any machine, and a counter starts again only with its machine or process. | |
| S13 | Each booking answer has `X-Request-Id` and a `Server-Timing` that adds up, and slow calls are logged without sailing, scope, path, key or body. | |
| S14 | The live page is green only while all machines and shards answer, red while anything is not served, and books only under `--demo`. | |
| S15 | `up` feeds the watchdog only while it answers, so a hung one is restarted. | |

## X. Security

| ID | promise | the check |
|---|---|---|
| X1 | With a token set, every call on that port needs it, but `/readyz`, `/healthz`, `/openapi.json` and the live page's files, which tell only how many routes serve. | |
| X2 | A public port with no token listens only on loopback, and then refuses other sites' pages. | |
| X3 | The store, mail and control ports always need their own token, and no token opens another's port. | |
| X4 | No credential is on a command line or in a log, view or backup, and workers get no public or control token. | part |
| X5 | With `--tls` every link is encrypted, no server can pose as another kind, and unverified outside links are refused; so is a secret that others can read. | |
| X6 | Connections without a token push out only each other, and stay within the limits in ports.md. | |
| X7 | A token allows exactly its rights, on its names or prefixes; any other call gets 403 and does nothing. | |
| X8 | `seats` shows no customer, and `monitor` changes nothing and sees no seat map, profile, loss or panicking call. | |
| X9 | `up` refuses a token file that it cannot read, and names the line; one that goes bad later leaves the last good tokens. | |
| X10 | Changed token files and certificates take effect within 2 s, and no call fails meanwhile. | |
| X11 | Removing or changing a token's line ends its watches and live reads, and its other calls end within 10 s. | |
| X12 | Each administrative change is logged before and after, at any level, with the token's name and never its secret. | |
