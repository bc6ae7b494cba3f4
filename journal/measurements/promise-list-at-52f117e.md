# What Mayfly promises, at commit 52f117e

This list is frozen. It holds what the customer's brief and the project's documents promise about behaviour. Speed goals are left out,
and so are the parts of the customer's API contract that are not built (streams, draining, `--idle-after`).

Sources: **B** the customer's brief; **R** README.md; **A** ARCHITECTURE.md; **C** the API contract (neither it nor the brief is in this repository); **O** the OpenAPI document; **G** the Go documentation;
any other name is a file in `docs/`. "Narrowed" gives an assumption or a "cannot tell" by which a document promises less than the brief. The row is still the brief's promise.

A *record* is every try that clients made, with its start, its end and its answer; each route's whole log, read after the last fault; the admin port's views as they were
sampled; and the start and end of each fault. "Record" in the last column means that such a record can show a breach. "Test" means a scenario of its own.

## The latest results

The last three columns are not frozen. They come from a recorder and checker by someone who wrote none of Mayfly, and which is not in this repository. Each result names the commit on which it was found, and says nothing of later ones.
The known issues are those that were open at `289245b`.

The latest whole check was on `0a166e2`: 25 parts, with 274 faults and about 780,000 tries. Every node was its own process, but in two parts. Beside crashes, pauses and partitions, it cut the power of disks, filled and damaged them,
put old and empty ones in their place, set clocks wrong, restored backups, failed PostgreSQL over, and upgraded from `52f117e`. It did not try DynamoDB, S3, Lambda, an outside NATS, or routes of more than a few MB.

**Of the 96 promises, 63 are kept, 7 partly kept and 26 broken.** The check itself saw seven broken, and the other 19 are broken by known issues that it did not meet.
It lost no write and got no wrong answer, but where it staged known issues. It found one new breach, of U3: [bug Z14](../bugs/z14-a-keeper-that-loses-large-packets.md), which is open.

**"Kept" is no proof.** Testers who attacked the real system after `0a166e2` found bugs that this check does not reach, lost writes among them. They are the [journal](../bugs/README.md)'s Z files.

Some runs are not in the rows. One missed U2 (8.4 s) and U5 (39 tries of over 11 s) while two other clusters kept its cores full, and passed without them. One missed U5 when a thin link slowed the clients' own packets too,
so that fault now spares the gateways' machines. Five failed by mistakes in the checker, which were mended.

A rerun on `834fc47` had ended only seven parts when this was written, and is not in the rows. `core1`, `core3`, `core4`, `clocks`, `library` and `size` kept their promises. **`core2` broke U10 and U2:**
`up` ended by itself on five machines, in an episode that stopped everything and a keeper. That was the harness: the shell that had started the check exited at that moment, while the processes were stopped. Doing so on purpose ended them again, and without it the same faults passed.

**Kept** means that the check compared the promise and found no breach. **Partly** means the same, of only a part of it. **Broken** means that the check found a breach, or that a [known issue](../../docs/limitations.md) is one.
A bug that loses a write also spoils whatever rested on that write, such as a retry's answer, a page of the log, or what the library is told. It is named only in the rows that it breaks first.
"Bug" marks the ID of a bug in the [journal](../README.md), which has nothing to do with the IDs of these rows.

The checker can fail. It noticed all 28 ways in which a record was spoilt on purpose, and the real bugs N1, N2, N5, A38, L3 and L10.

## D. Durability

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| D1 | A write whose client got an answer with its index survives any number of worker crashes. | B, R 1, promises 1 | Record: each decided write is in the final log with the same index, `at`, status, code and booking, and in the final state. | kept | 336,820 comparisons. Another tester lost writes on this commit, by bug Z1, fixed since. For disks that go back, see D3, D6 and D9 | `0a166e2` |
| D2 | It survives `kill -9` of every process at once, and a restart on the same folders carries on. | C, api | The same, with that fault. | kept | D1 after kills of everything, and power cuts | `0a166e2` |
| D3 | It survives while at most two of five records (one of three) come back empty, old or damaged and have not caught up; once one has caught up another may be hit. | R 1, C, api, promises | The same, with such faults in turn, then a kill of all workers. | **broken** | bug N4, which the check does not try. Kept with empty, old, barely old and damaged disks, and deleted logs. Its routes are too small to meet bug Z2, fixed since | `0a166e2` |
| D4 | A decided write has been synced to disk by a majority of its route's nodes. | C, api, stores | Test: a file system that drops unsynced data at a crash. | kept | D1 after power cuts on ext4 that drop unsynced data | `0a166e2` |
| D5 | A route's records are all on different shards; with zones no zone has a majority of a route's records or of the catalog's. | C, api, deploy | Record: `store_shard` in `GET /v1/routes`. | kept | 2,910 comparisons | `0a166e2` |
| D6 | While a majority of a route's records (or the catalog's) are empty, damaged or behind, the route serves nothing and says why, and it goes on with nothing lost when the disks are back. | C, promises, runbook | Test: take three disks away or roll them back; no decided answer until they return. Narrowed: seven "cannot tell" cases in promises.md (a disk under 1 to 3 s behind, a whole data folder rolled back, the seeds down, a full disk, a memory snapshot, an unreadable newest value, `accept-loss`), and a lone machine's missing folder. | **broken** | **the check staged bugs N1 and N2.** Also bugs N3, N4, A24, A120, Z49 and Z73. Kept with three empty, old or damaged disks | `0a166e2` |
| D7 | Damage to one shard's files is found, never served as data, and mended from peers without an operator; a shard keeps damaged files that are a route's last copies. | promises 1, runbook, stores | Test: flip bits; the record must stay right and the node return to `follower`. Narrowed: only what a 32-bit checksum notices. | kept | flipped bits, and three damaged last copies. For damage that nothing has read, see S6 | `0a166e2` |
| D8 | A full disk loses nothing: the shard refuses puts, says `disk full`, and goes on by itself when there is room. | stores, runbook | Test on a small file system. | kept | full disks, on a minority and on all. For a restart beside one, see U3 | `0a166e2` |
| D9 | On PostgreSQL, D1 and D2 hold across crashes of the server, and settings or standbys that could lose an acknowledged write are refused. | stores, runbook | Record with a database crash; test each refusal. Narrowed: five cases in "What the checks cannot see". | **broken** | bugs N3 and A24, which the check does not try. Kept with crashes, a failover and five refusals | `0a166e2` |
| D10 | Data folders written by earlier versions open and give the old answers. | formats | Test: the recorded folders. | kept | 304 comparisons | `0a166e2` |

## L. Linearizability and right answers

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| L1 | A route has one order of writes: no index is given to two writes, and every view of an index agrees. | B, R 2 | Record. | **broken** | **the check staged bug N1.** The other silent losses of D6 give an index twice too, and so does bug U8. Every other answer fitted the model | `0a166e2` |
| L2 | A call that starts after another has ended never has a lower index (a new write has a higher one), unless it is a retry that gets its first answer. | B, api "Order", C | Record: sort by time, compare indexes. | **broken** | **the check staged bug N1.** Also the other bugs of L1 | `0a166e2` |
| L3 | A read is never stale: it equals the ledger's state at its index, which is at or after every call that ended before it began. This covers seat maps, bookings, the list of sailings, 404s and 410s. | B, R 2, O | Record: replay the log in a model. | **broken** | **the check staged bug N2.** Also the other silent losses of D6. Every other read fitted the model | `0a166e2` |
| L4 | Every write's answer is what the ledger's rules give at its index, field by field. | B 5, api, C | Record: the same model. | kept | 608,132 comparisons | `0a166e2` |
| L5 | No seat is ever occupied by two bookings at once. | B, R | Record: from the answers alone, and from the model. | **broken** | **the check staged bug N1.** Also the other silent losses of D6, and bugs N5 and U40, which end a hold early | `0a166e2` |
| L6 | No answer shows a write that is not committed or that no client sent. | promises 2, 5 | Record: each log entry matches a try that began before it was seen; each read's index is within the final log. | kept | 271,312 comparisons | `0a166e2` |
| L7 | L1 to L6, F1 to F3 and O1 assume nothing about clocks, delays, keepers, gateways, launchers or mailbox servers, which may die, pause, run twice, or lose, repeat and reorder mail. | promises, A | Record, with those faults. | **broken** | bugs N4, N5 and U40 take clocks that are wrong or hide a pause. Kept with those faults, bad mail and a minority of wrong clocks | `0a166e2` |

## F. One leader, and fencing

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| F1 | A route has at most one leader a term: one node, and one incarnation of it. | B, R 3 | Record: sampled views by route ID and term; L1. | kept | 4,420 comparisons | `0a166e2` |
| F2 | The store accepts writes only from a node's newest incarnation; a worker takes a new number before it acts. | B, R 3, stores | Test against a shard; record: no breach after zombies wake, and the store counts rejected writes. | kept | as far as a record shows: zombies woke, the store counted rejected writes, and no answer was wrong | `0a166e2` |
| F3 | A node never casts two votes in a term that both count, though a worker that was paused for 30 s wakes after its replacement has started. | B, promises 3 | Record with SIGSTOP for 30 s: F1 and L1 hold. | kept | as far as a record shows: F1 and L1 held after pauses of 30 s | `0a166e2` |
| F4 | A paused worker is not killed for having been replaced; once it wakes it finds itself fenced and exits (within 10 s). | C, api, testing | Record: the process exists until SIGCONT, and is gone soon after. | kept | 31 comparisons | `0a166e2` |
| F5 | No worker outlives `--lifetime`, accepts a connection, or writes a file. | B, R, security | Record: ages in `/v1/processes`; test: its sockets. | kept | 9,249 comparisons | `0a166e2` |

## O. At most once

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| O1 | A request that is retried with the same key, through any gateway, however late, takes effect at most once. | B, R 4 | Record: the log has each sailing and key once. Narrowed: same sailing; long keys and commands are compared by digest. | kept | 271,312 comparisons | `0a166e2` |
| O2 | A retry gets the first decided answer again (status, body and index, refusals and the two 404s too) until the sailing is retired. | C, api | Record: compare the bodies. | kept | 73,609 comparisons | `0a166e2` |
| O3 | "The same request" ignores the JSON's layout, `null` members and spelt-out defaults, but not the order of `seats`. | api | Record: retries in other layouts. | kept | 80,597 comparisons | `0a166e2` |
| O4 | The same key with another request gets 422 `key_reused` and changes nothing; 422 comes for no other reason. | C, api | Record. | kept | 343,808 comparisons | `0a166e2` |
| O5 | Keys of different sailings do not clash. | C, api | Record: use each key on several sailings. | kept | 6,988 comparisons | `0a166e2` |

## U. Undecided answers, and the 5 seconds

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| U1 | Without a quorum or the store, requests are delayed or refused, never answered wrongly: in particular no valid request gets 400, and no route that exists gets 404 `no_such_route`. | B, R 5, promises 2 | Record. | kept | 1,339,559 comparisons | `0a166e2` |
| U2 | Once faults stop, every route has a leader within 5 s. | B, R 5 | Record: time from each fault's end to a leader in the view, and to a decided write. Narrowed: the store and mail at their usual speed; a keeper on the majority's side; a usual cold start; all shards up if no majority is trusted; plus the time to copy a record; "measured, not proved"; 65 simulated seeds and one run on 120 machines missed it. | **broken** | bugs A131, K6, L3, L5, L71, M8, O7, O10 and Z29. Kept in 222 comparisons, but see above for a run on full cores | `0a166e2` |
| U3 | A route whose majority of records is trusted, healthy and connected answers reads and writes within 5 s while a minority's faults go on. | promises 5 | Record: gaps during lasting faults of a minority. Narrowed as U2. | **broken** | **the check found bug Z14** (up to 10.9 s), **and staged bugs A38, L3 and L10.** Also bugs A130, A240, K13, L31, L70, L72, M7, U7 and Z75 | `0a166e2` |
| U4 | With any store that answers within 1.5 s a leader comes within about ten of its calls. | promises 5 | Test with a slow store. | **broken** | bug L5. Kept in two comparisons | `0a166e2` |
| U5 | A gateway gives up on a route within 10 s. | C, api | Record: the length of each try on a gateway that was not itself stopped. | kept | 668,148 comparisons, which allow 11 s. See above for two runs that missed it | `0a166e2` |
| U6 | 429, 503 and 504 carry `Retry-After`; after them, any 5xx or a broken connection, a retry with the same key gets the one answer. | C, api, O | Record. | kept | 21,735 comparisons | `0a166e2` |
| U7 | 400, 401, 405, 413 and 404 `no_such_route` or `not_found` mean that this try did nothing. | C, api | Record: a key that got only those is not in the log. | kept | 271,313 comparisons | `0a166e2` |
| U8 | Only overload is refused at once: a burst that fits, an election or a slow store only make calls wait; after an overload the cluster serves again. | api | Record: 429s outside an overload; U2 after one. | **broken** | bugs G2 and G10, which the check did not meet | `0a166e2` |
| U9 | A route does not wait for shards that are not its own; while the catalog is down routes still serve, and an unknown name gets 503 or 504 in place of 404. | runbook | Test. | kept | 2 comparisons | `0a166e2` |
| U10 | Gateways, mailbox servers, keepers, launchers and workers can all die, pause or run twice, and the worst that follows is a delay. No process panics or hangs. | A, R | Record: the cluster's output, and U2. | **broken** | bug S51, where an older program's worker panics, which the check did not meet | `0a166e2` |

## G. The log call

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| G1 | The log lists every decided write once, refusals too, but no retry, 410 or 422, in index order from `from` on. | C, api | Record: each page equals the final log from `from` to `next`. | kept | 681,701 comparisons | `0a166e2` |
| G2 | No write that was acknowledged before the call began is missing; a list is empty only at the log's end. | C, api | Record: an empty page against the answers that came before it. | kept | 2,752 comparisons | `0a166e2` |
| G3 | Each entry's `op`, `sailing`, `key`, `body`, `status`, `code`, `booking` and `seats` are the write's, and are absent where there is none. | C, api, O | Record. | kept | 542,624 comparisons | `0a166e2` |
| G4 | A page has at most `limit` entries (at most 10,000), and following `next` skips and repeats nothing. | C, api | Record. | kept | 74,613 comparisons | `0a166e2` |
| G5 | With `wait_ms` (at most 10,000) a call at the end waits that long for something new, and returns it when it comes. | C, api | Record: an empty page took `wait_ms`, and no write was acknowledged long before it ended. | kept | 1,360 comparisons | `0a166e2` |
| G6 | An entry stays readable for `--log-retention`; only an older `from` gets 410 `log_trimmed`, whose `first` can be read. Trimming loses no state and no remembered answer. | C, api | Record with a short retention. | **broken** | bug N5. Kept in 144 comparisons on a lone machine | `0a166e2` |

## T. Time and expiry

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| T1 | `at` never falls as the index rises. | C, api | Record. | kept | 302,892 comparisons | `0a166e2` |
| T2 | `at` is within 2 s of real time when it is stamped. | C, api | Record: `at` lies within 2 s of the span from the first try's start to the first sight of the entry. Narrowed: at most two wrong clocks of five; a frozen machine; a route of one node. | **broken** | **the check staged bug N5.** Also bug U40. Every other stamp was right | `0a166e2` |
| T3 | `expires_at` is `at` + `ttl_ms`; `extend` moves it to its own `at` + `ttl_ms`, never earlier. | C, api | Record: the model. | kept | 185,356 comparisons | `0a166e2` |
| T4 | A hold is expired for exactly those writes and reads whose `at` has reached `expires_at`; once seen expired it never comes back. | C, api | Record: the model. | kept | 473,560 comparisons | `0a166e2` |
| T5 | A read that starts 2 s after `expires_at` shows the hold expired. | C, api | Record, on idle routes too. | **broken** | bug U40, which the check does not try. Kept in 97,135 comparisons | `0a166e2` |
| T6 | A minority of wrong clocks neither expires holds early nor stops writes. | promises | Test with shifted clocks. Narrowed: two that err alike with three nodes up make writes wait. | **broken** | bugs U7 and U40, which the check does not try, and N5 on a lone machine. Kept with one or two wrong clocks of five | `0a166e2` |

## E. The ledger's rules and error codes

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| E1 | `open` makes 1 to 5,000 free seats, or gets 409 `sailing_exists`. | C, api | Record: the model. | kept | 4,388 comparisons | `0a166e2` |
| E2 | A hold gets all its seats or none; `no_such_seat` wins over `seat_taken`; `count` takes the lowest free seats, or is `sold_out`. | C, api | Record: the model. | kept | 168,909 comparisons | `0a166e2` |
| E3 | `sell`, `release` and `extend` need a held booking and `refund` a sold one; otherwise 409 `wrong_state` with `state`. | C, api | Record: the model. | kept | 96,826 comparisons | `0a166e2` |
| E4 | `retire` is refused with `holds_live` while a hold has not expired; after it every call that names the sailing gets 410, for good, and none does before. | C, api | Record: the model and L2. | kept | 103,367 comparisons | `0a166e2` |
| E5 | The list of sailings is in byte order from `from`, without retired ones, at most `limit` (1,000), with `next` exactly when there is more. | api, O | Record: the model. | kept | 7,419 comparisons | `0a166e2` |
| E6 | Every decided answer but 410 and 422 has `index` and `at`; every error is a problem document with `type`, `title`, `status`, `code` and `detail`; answers fit the OpenAPI document. | C, api, O | Record. | partly | the booking API, against a model written from the documents. Not against the OpenAPI document | `0a166e2` |
| E7 | What api.md lists under "What is a 400" is a 400, and nothing else is; a body over 64 KiB is 413; an unknown path 404 `not_found`; a wrong method 405. Limits are inclusive. `customer` and `details` come back byte for byte. | C, api | Test each. | kept | 2,451 comparisons | `0a166e2` |
| E8 | HTTP/1.1 and HTTP/2, with TLS or without, give the same answers. | C, api | Record over both. | kept | every record mixes both, and one has TLS | `0a166e2` |
| E9 | The limits on connections in api.md hold: 8 KiB of headers, 10 s for a request to arrive, two idle minutes, 1,000 streams. | api, security | Test. | kept | 4 comparisons | `0a166e2` |

## R. Routes: creation and deletion

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| R1 | `PUT /v1/routes/{route}` creates a route while the cluster runs; repeating it does no harm; after its success no gateway denies the route. | C, api, promises 2 | Record: no `no_such_route` between a creation's end and a deletion's start. | kept | 58,867 comparisons | `0a166e2` |
| R2 | `DELETE` is repeatable, frees the records, and after its success calls get 404 `no_such_route`: none is decided. After a 503 it goes on by itself. | C, api | Record. | **broken** | bug Z11, where a deleted route's objects stay in S3, which the check does not try. Kept in 4,822 comparisons | `0a166e2` |
| R3 | A route that is made again is empty, has another `id`, and shares nothing with the old one or its zombies. | api, promises | Record: each life has a log of its own. | **broken** | bug U8, which the check does not try. Kept in 19,073 comparisons | `0a166e2` |
| R4 | A name that no route has had gets 404 to `DELETE`, and `$catalog` 400. `up` makes its missing `--routes`, and leaves the others as they are. | api | Test. | kept | 3 comparisons | `0a166e2` |
| R5 | A new route is placed on shards that are up, and waits for one that is down only if there are too few others. | deploy | Test. | **broken** | bug Y1, which the check's one staging did not show. Kept in five comparisons | `0a166e2` |

## B. Backups, restores and operators' acts

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| B1 | A backup, taken while bookings go on, has every write that was saved before it began, and for each route a prefix of the later ones. | runbook | Record: restore it, and compare its logs with the original's. Narrowed: a route created as it begins may come back empty. | kept | 1,522 comparisons | `0a166e2` |
| B2 | A backup that fails or is killed cannot pass for a whole one; `restore` refuses a missing, damaged or foreign file, and a folder that is not empty; `--partial` is never called whole. | runbook | Test. | kept | 20 comparisons | `0a166e2` |
| B3 | A restored or copied cluster and its original never hear each other, and neither takes the other's disks, database, workers or library clients. | promises, runbook | Test. Narrowed: three assumptions and five "cannot tell" cases in promises.md. | **broken** | bugs Z59 and Z71, which the check does not try. Kept for a restore beside its lone original, and its disk. Databases and library clients were not tried | `0a166e2` |
| B4 | A shard's folder or database in the wrong place, or of another cluster, is refused, and a refusal by `up` changes nothing. | promises, runbook | Test. | kept | 6 comparisons | `0a166e2` |
| B5 | Machines with a cluster file never found a cluster by themselves; `init` on one that exists fails and changes nothing. | C, deploy | Test. Narrowed: three seeds with empty folders. | **broken** | bug N2, where `init` founds a cluster again on seeds whose folders are missing. Kept in 13 comparisons | `0a166e2` |
| B6 | `accept-loss` without `--yes` changes nothing; with it, it acts once, only on routes that have stopped, from the best log that is left. | runbook | Test. | **broken** | bug Z45, where a route is erased after its loss was accepted, which the check does not try. Kept in 15 comparisons. For Z49 and Z73, see D6 | `0a166e2` |
| B7 | Mailbox servers, gateways, launchers and shards can be added, and all but shards removed, as deploy.md says, with no breach of the other promises; a file with a mistake is ignored. | deploy | Record with those changes. | kept | machines added and removed, mailbox servers moved, and four files with mistakes | `0a166e2` |
| B8 | Only one machine ever runs a shard. | promises | Test. Narrowed: the replaced machine must be off first. | kept | a replaced seed that boots again | `0a166e2` |
| B9 | An answer never changes, whatever program runs: a program that differs or lacks a version does not lead. Upgrades can be taken back until the version is raised. | promises, runbook | Test. Narrowed: a program that agrees on what it replays; a 64-bit digest; `accept-divergence`. | **broken** | bug Z58, where a restored cluster that goes back to an older program waits, which the check does not try. Kept for an upgrade from `52f117e`, back, up again, a raised version and workers that are too old. No program that differs was run | `0a166e2` |
| B10 | Each procedure in the runbook works as written. | runbook | Test by hand. | **broken** | bugs Y3, Z10 and Z31, which the check does not try. These worked: a lost shard and machine, backup, restore, `accept-loss`, an upgrade and a failover. Not `accept-divergence`, or outside stores' restores | `0a166e2` |

## S. Starting, stopping and status

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| S1 | `up` restarts any of its processes that dies within a second. | C, api | Record: time from a kill to the new process. | kept | 7 comparisons | `0a166e2` |
| S2 | SIGINT or SIGTERM to `up` stops all its processes, and `up` takes them with it when it ends. | C, api, deploy | Test: none is left. | kept | 37 comparisons | `0a166e2` |
| S3 | `/readyz`, on either port and with no token, is 200 once every route can be served, and 503 until then. | C, api | Record: compare with writes at that time. | kept | 5,556 comparisons | `0a166e2` |
| S4 | `/healthz` is 200 exactly when every route serves, a test write commits, and no command has panicked in 30 s. A dead shard shows within 3 s, and a silent leader within 4 s. | api, deploy | Record: compare with writes at that time. | partly | 5,549 comparisons. Not the 30 s after a panic | `0a166e2` |
| S5 | The admin views have the documented members and lag by at most about a second; a route that does not serve says why. | C, api, runbook | Record and test. | kept | 14 comparisons | `0a166e2` |
| S6 | `mayfly_nodes{role="recovering"}` at 0 for some seconds, with the shard up, means that the refill is over, so that another disk may be lost. | runbook | Record: use it as the gate for D3. | **broken** | bug Z24, which the check does not try. Kept in 11 comparisons, which did not reach bugs V40 and Z2, fixed since | `0a166e2` |
| S7 | The admin port reads bodies and queries strictly, and answers with the documented codes. | api | Test. | kept | 19 comparisons | `0a166e2` |
| S8 | The commands in README.md, api.md, library.md and deploy.md do what those pages say. | R, docs | Test by hand. | partly | api.md's commands, `status` and `init`. Not the README's `make` targets, or library.md | `0a166e2` |
| S9 | `bench`, `chaos` and `check` exit 1 if a promise was broken or could not be checked. | testing | Test with a corrupted history. | partly | `bench` and `check`. Not `chaos` | `0a166e2` |

## X. Security

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| X1 | With `MAYFLY_TOKEN` or `MAYFLY_ADMIN_TOKEN` set, every call on that port needs it, but for `/readyz`, `/healthz`, `/openapi.json` and the live page's files, which then tell no more than a count of routes. | C, security | Test every path. | kept | 60 comparisons | `0a166e2` |
| X2 | A public port with no token listens on loopback only, and the admin port then turns away other sites' pages and other host names. | C, security | Test. Narrowed: the booking port has no such check. | kept | 4 comparisons | `0a166e2` |
| X3 | The store, mail and control ports always need their own token, and no token opens another link's port. | security | Test every port. | partly | the HTTP and mail ports. The store's own protocol was not spoken | `0a166e2` |
| X4 | No credential appears on a command line, in a log, in a view or in a backup; workers get neither public token nor the control token. | security | Test. Narrowed: a password in `--store` or `--nats`; a worker can read the secret's file. | kept | 122 comparisons | `0a166e2` |
| X5 | With `--tls` every link is encrypted, and one link's server cannot pose as another's. `up` refuses a secret that others can read. | security | Test. | partly | two comparisons. No impostor was run | `0a166e2` |
| X6 | Strangers cannot push out trusted connections, crash a server, or make it hold more than the limits in security.md. | security | Test. Narrowed: sheer volume. | partly | connections. Not memory | `0a166e2` |

## K. The Go client, the commands and the library

| ID | promise | source | how to check | result | evidence | commit |
|---|---|---|---|---|---|---|
| K1 | A write by the Go client that returns no error took effect once; one that returns anything but an `UndecidedError` did not take effect and never will. | G, api | Record through the client, against the log. | kept | 5,332 comparisons | `0a166e2` |
| K2 | With the caller's own key, all that the route did not decide is undecided, and so is every 410, except that `Retire` succeeds on a retired sailing. With `--json` the commands print `{"code":"undecided","key":…}`. | G, api | Test. | kept | 662 comparisons | `0a166e2` |
| K3 | The client retries across gateways with the same key, and moves a call off a vanished gateway after about a second. | api | Test with a stopped gateway. | kept | 7 comparisons | `0a166e2` |
| K4 | `Log`, `Follow` and `Sailings`, and the library's `History` and `Follow`, yield each item once and in order. | G | Record through them. | kept | 11,523 comparisons | `0a166e2` |
| K5 | A library machine gets D1, L2, L3, O1 and U1. After `ErrInvalid`, `ErrNoGroup`, `ErrIDReused` or `ErrOverLimit` the call has changed nothing. | G, library | Record through the library. | kept | 10,420 comparisons | `0a166e2` |
| K6 | A command changes all of its scope's keys or none, and sees no other scope's. One that panics or breaks a limit changes nothing, and the group carries on. | G, library, runbook | Test. Narrowed: one that never returns takes its worker with it. | kept | 7 comparisons | `0a166e2` |
| K7 | With a cluster file a library client outlasts a stop of the whole cluster. | G, library | Test. | kept | 1 comparison | `0a166e2` |
| K8 | Calls within the documented limits (scope and ID 128 bytes, command 32 KiB, key 1 KiB, value 512 KiB, answer 256 KiB, 2 MiB of writes) work, and `Quote` gives the kept command for as long as its scope lives. | G, library | Test at the limits. | kept | 5 comparisons | `0a166e2` |
