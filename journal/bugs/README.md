# Bugs

One file for each: how it showed, who found it, its cause, the fix, what that cost, and its test. Those that the fixes for others brought are among them.
"The first search" is the hunt for bugs in `52f117e` that came before any of these fixes. [costs.md](../decisions/costs.md) has what the fixes cost together.

## Open, worst first

[The manual](../../docs/limitations.md) has their symptoms, remedies and tests. Some are fixed in part.

- [N1](n1-all-who-knew-went-back.md) Disks go back, and so has everyone who knew better; J1 and N6 are cases of it
- [N3](n3-the-last-second.md) Most disks lose their last second, and the workers go too
- [K108](k108-trusted-disks-that-go-back.md) On trusted disks, a write is lost after only one or two disks have gone back unseen
- [N4](n4-memory-goes-back.md) A machine's memory goes back, and those who know are out of reach
- [N6](n6-an-old-placement-of-the-catalog.md) A whole old placement of the catalog founded a second one
- [U40](u40-only-frozen-machines-are-heard.md) A route that is heard only on frozen machines stamps a hold too early
- [TZ1](tz1-a-sleeper-in-doubt-loses-its-machine.md) With every clock right, a hold outlasted its end after a reboot
- [K115](k115-a-restore-under-a-clock-that-is-behind.md) A restore under a clock that was behind gave indexes out again
- [CB3](cb3-a-reboot-put-off-a-date.md) A reboot put off `Stream-Expires-At`; its fix lost streams (CG1), and was undone
- [SM7](sm7-an-old-offset-got-other-bytes.md) An offset from before a deletion got other bytes from a fork at that path
- [K105](k105-init-without-the-volumes.md) `mayfly init` founded an empty ledger while the volumes were unmounted
- [K106](k106-old-seeds-sold-during-a-restore.md) Old seeds went on selling during a restore
- [CF1, CF2, CF4, CF5](cf1-a-name-passed-for-an-old-machine.md) A name passed for an old machine, and a restore was founded beside its origin
- [CC6](cc6-a-restore-in-place-shortened-the-retention.md) A restore in place shortened the retention if every seed's folder was lost (partly open)
- [K216](k216-a-late-bare-deletion.md) A late `DELETE` with no ID and no key takes the next route of its name
- [TM2](tm2-a-rehearsed-move-is-refused.md) After a rehearsal, a single machine's real move is refused
- [TS5](ts5-a-trials-landmark-during-the-stop.md) A wiped trial machine joins an original that has not run since it was copied, and every disk is condemned
- [K121](k121-a-call-that-ends-its-worker.md) One call that hung or ended its worker kept its whole group down (partly open)
- [L3](l3-restart-beside-a-dead-shard.md) One dead or full shard, and a restart of others, stops routes until an operator acts
- [K120](k120-no-rejoin-without-the-catalog.md) No record caught up while the catalog was down
- [A38](a38-three-ups-that-hang.md) On several machines, routes stop within five seconds if the `up` of every witness hangs
- [TT6](tt6-the-last-up-has-no-deputy.md) The shard of the last `up` that runs has no deputy
- [CA4](ca4-the-chiefs-clocks-were-wrong-alike.md) A minority of wrong clocks expired every hold (partly open)
- [CA1](ca1-a-returning-machine-owes-the-dead.md) A machine that returns after others have been replaced confirms no write
- [CA5](ca5-one-wrong-clock-of-three.md) One wrong clock of three keeps every route down after a restart
- [CA2](ca2-a-resumed-shard-ends-its-callers.md) A shard that is resumed from a snapshot makes its callers panic
- [U7](u7-tie-of-clocks.md) A tie of clocks stops a route's writes
- [K123](k123-five-machines-do-not-heal.md) Five machines with two shards each do not heal
- [L10](l10-no-keeper.md) A route waits for a keeper if too many of its workers have ended
- [M7](m7-deaf-on-a-lane.md) A gateway that alone has lost a lane's three servers cannot call its routes
- [G10](g10-a-backlog-that-feeds-itself.md) The backlog of a long outage kept a busy cluster refusing calls
- [K124](k124-a-disk-replaced-before-the-upgrade.md) A shard stays down on a disk that another replaced under `cb00b65`
- [XA1](xa1-two-lost-disks-condemn-a-third.md) Two lost disks make an intact third count as a copy
- [K122](k122-three-full-shards.md) A route with three full shards answered no read (partly open)
- [WB1](wb1-an-expired-journey-blocks-a-retirement.md) On low disks, an expired journey blocks a retirement
- [S20](s20-no-step-no-read.md) A shard that could save no step answered no read
- [XE1](xe1-one-command-is-slow-to-replay.md) The replay of one command of 20 ms kept its group down for 17 s (partly open)
- [M8](m8-the-time-to-copy-a-record.md) Writes wait while a record that the majority needs is copied
- [O7](o7-restart-of-a-busy-machine.md) A machine with very many workers for its cores takes over five seconds to restart
- [A441](a441-a-restart-reads-the-whole-list.md) With very many routes, a restart waits for the whole list (fixed in part)
- [O10](o10-long-stop-of-the-mail.md) A busy cluster can take over five seconds to come back from a stop of all its mailbox servers
- [K6](k6-a-table-stays-behind.md) A DynamoDB table with little room to spare stayed overloaded after it was slow
- [L72](l72-moves-wait-in-turn.md) A crew is moved too slowly from a machine that has lost shards and mail
- [L5](l5-calls-in-a-row.md) Recovery made store calls one after another
- [A131](a131-a-rejoin-beside-an-unheard-worker.md) On a slow network, a rejoin beside a worker without mail takes over five seconds
- [TA6](ta6-keepers-clock-delays-timers.md) A keeper's wrong clock put off sleepers' timers, long after it was right again (partly open)
- [K136](k136-a-new-keepers-timers.md) Sleepers' timers are late after a keeper has changed
- [K155](k155-the-sandbox-holds-a-deleted-file.md) The workers' sandbox holds a deleted file that had grown
- [K139](k139-old-calls-crowd-out-recent-ones.md) Calls on old bookings have those on new sailings refused
- [A250](a250-a-silent-machine.md) One machine that is silent slows every write
- [CD1, CD3](cd1-a-guest-is-taken-at-its-word.md) A hostile library client can stop routes
- [CG2](cg2-a-gateways-restart-makes-ttls-late.md) A gateway's restart makes TTLs late
- [K142](k142-a-worker-could-read-the-secret.md) A worker could read the cluster's secret and the token files (partly open)
- [K143](k143-erased-details-on-absent-disks.md) Erased details stayed on disks that were away
- [K127](k127-a-slow-restart-at-the-peak.md) A restart of everything at the peak once took 10.5 s
- [K129](k129-a-zones-cut-at-the-peak.md) A zone's cut stopped a route for 12.4 s (open)
- [K130](k130-late-seeds.md) About one random simulation in 20,000 was late (fixed in part)
- [K131](k131-starved-cores.md) On starved cores, recoveries and answers are late (not fixed)
- [K133](k133-writes-undecided-after-an-outage.md) After an outage of 20 s, some writes were undecided 20 s later (not traced)
- [K135](k135-a-first-answer-past-silent-links.md) A gateway whose links to the mail drop packets is slow to get its first answer (not fixed)
- [K132](k132-floods-that-are-not-paced.md) Floods of long polls and of calls to streams are not paced (partly open)
- [K137](k137-silent-watches.md) On real machines, open watches were sometimes silent (partly open)
- [K138](k138-a-watchers-refusal-was-late.md) A watcher's refusal took 13 s (partly open)
- [ZB1](zb1-two-leases-end-in-one-millisecond.md) A new lease ends in the same millisecond as one from 0.2.0
- [ZH2](zh2-moves-towards-the-bad-machine.md) Workers that had lost a shard which nearly all had lost were moved to its machine (fixed in part)
- [ZI4](zi4-a-power-cut-during-healing.md) A power cut during healing needs an operator on six machines
- [ZL1](zl1-every-worker-remembers-and-the-catalog-waits.md) At a hard limit, the catalog waits while every worker may be the last to know of a write (open on Lambda)
- [ZL2](zl2-two-workers-share-a-slot.md) At full launchers, two workers that share a slot hold a place that another crew needs (open)
- [QH2](qh2-a-crowded-restart-on-a-bucket-is-late.md) A cluster on a bucket comes back late from a restart, on crowded cores (fixed in part)
- [ZM2](zm2-a-starved-cluster-recovers-late.md) A cluster that is short of processor time recovers late
- [QO4](qo4-many-machines-on-four-cores.md) On too few cores, 160 machines stop serving (fixed in part)
- [WF2](wf2-a-chief-that-paused-with-its-zone.md) A chief that keeps pausing with its zone is left late
- [K280](k280-tests-that-pass-by-their-seeds.md) The tests of K121 pass by their seeds

## Fixed: lost data and wrong answers

- [A390](a390-safe-to-and-later-moves.md) `safe-to` does not foresee later moves
- [N2](n2-folder-is-missing.md) A lone machine whose data folder is missing founds an empty ledger
- [Z59](z59-new-folders-backed-the-original.md) New folders let a seed that was left out draw a trial into the original
- [Z71](z71-most-seeds-were-left-running.md) Restored machines join an original whose seeds run at the addresses in their file
- [Z49](z49-real-disks-one-at-a-time.md) After a loss was accepted by mistake, real disks that return one at a time leave their ledger orphaned
- [Z73](z73-a-keeper-missed-the-outage.md) A keeper that is paused between its check and its save still saves its memory over the real routes
- [Z24](z24-damage-that-nothing-has-read.md) Damage that nothing has read passes the runbook's gate
- [Z45](z45-a-late-bid-on-the-same-boot.md) A deletion that the catalog has lost can still erase its route, if the route's own shards never restarted
- [N5](n5-only-clock.md) A machine's only clock expires its holds
- [U8](u8-names-at-version-1.md) At version 1 of the ledger, a lost booking's name could lead to another customer's booking
- [Z39](z39-two-tables-and-one-bucket.md) The original's sweeps deleted objects that a restored DynamoDB table needed
- [Z9](z9-a-trial-took-the-clients.md) On an outside store, a restored cluster or a trial took the original's library clients
- [Z38](z38-a-trials-second-start.md) A trial that had run marked the original's records as lost
- [Z12](z12-a-restore-was-forgotten.md) Indexes came again if the data folder was lost after a restore
- [Z35](z35-a-machine-that-was-left-out.md) On an outside store, the original's gateway machine joined a trial
- [Z56](z56-a-trial-joined-a-left-out-seed.md) At its first restart, a trial joined a seed that had been left out
- [Z5](z5-a-race-for-a-name.md) `CreateFor` succeeded for a group that runs another state machine
- [Z17](z17-a-late-eraser.md) A keeper that was away during an acceptance erased the serving route when it came back
- [Z48](z48-only-a-keeper-remembers.md) An acceptance orphaned the real ledger, if only a keeper remembered the routes of the wrong disks
- [Z46](z46-one-wrong-disk.md) An acceptance orphaned the real ledger, if one of the wrong disks was still in place
- [Z33](z33-a-remembered-namesake.md) An acceptance orphaned the real ledger, if `up` remembered routes that it had made on the wrong disks
- [Z30](z30-a-list-that-was-not-reaffirmed.md) After a restore, or an acceptance that was cut short, one stray disk could still delete or replace routes
- [Z1](z1-a-remembered-deletion.md) After an accepted loss, a keeper's memory of a deletion destroyed a route that was serving again
- [Z2](z2-unreadable-tables-counted-as-refilled.md) A disk whose tables were unreadable counted as refilled, so damage in turn destroyed a route
- [Z20](z20-one-loss-and-no-scrub.md) A running shard that had seen damage still vouched for the rest of its disk
- [Z72](z72-damage-that-took-the-checkpoint.md) Damage that took the checkpoint too raised no doubt
- [Z22](z22-a-scrub-that-never-ends.md) A partition that could never be read put off the daily scrub for good
- [U1](u1-one-wrong-clock.md) One machine's wrong clock expired every hold of a route, and its seats were sold again
- [P6](p6-two-wrong-clocks.md) Two wrong clocks of five, and a machine down, expired holds early
- [P8](p8-two-vouch-for-each-other.md) Two wrong machines vouched for each other
- [U9](u9-leap-without-a-verdict.md) A clock that leapt while it could not be checked expired holds
- [U10](u10-older-seeds-vouched.md) Seeds with the older program vouched for any clock
- [U3](u3-time-stands-still.md) Once logged time was ahead, no hold expired until the clocks had caught up
- [A1](a1-replaced-seed.md) A replaced seed and its successor both ran one shard
- [A2](a2-lease.md) A shard served though its witnesses knew better, or noted nothing
- [A3](a3-witnesses-not-asked.md) A machine that knew better was not asked, not waited for, or outvoted
- [A4](a4-worker-forgot-its-record.md) A worker knew what its record held, and forgot it when the shard restarted
- [A5](a5-misread-once.md) A value that was misread once cost the whole route
- [A6](a6-file-with-no-name.md) A shard confirmed writes into a file that had no name
- [A7](a7-init-on-empty-seeds.md) `init` founded a second ledger while the seeds that knew were down
- [A8](a8-failover-accept-loss.md) `failover=accept-loss` also ignored a restore that the witnesses had seen
- [A9](a9-unreadable-and-behind.md) A record whose newest value was unreadable was not marked as behind
- [A11](a11-a-witness-yet-to-join.md) Old disks were let in before the machine that knew better had joined
- [A12](a12-a-cut-one-way.md) Seeds that could call the others, and not be called, learned nothing
- [A13](a13-a-gateway-knew.md) A machine with only a gateway outlived every witness, and was not one
- [A14](a14-a-frozen-up.md) Shards sold seats while their `up` was frozen, and no witness heard of it
- [A15](a15-a-deleted-stamp.md) A stamp that was deleted under a running shard cost it its records
- [A18](a18-a-late-witness.md) A witness that came late and knew better was outvoted
- [A20](a20-abandoned-and-trusted.md) A record that its shard had given up passed for a trusted one
- [A21](a21-mark-forgotten-in-a-crash-loop.md) A second restart of the shard made a worker forget that its record was behind
- [A22](a22-shard-added-to-a-minority.md) A shard could be added to a server that was to hold only a minority
- [A23](a23-too-few-workers-to-stop-a-route.md) Two workers knew that their disks had gone back, and the route went on without their writes
- [A30](a30-a-slow-database-goes-back.md) A count covered up that its database had gone back
- [A31](a31-a-bystander-knew.md) The seeds went back beside a machine that stayed up, and nobody asked it
- [A40](a40-a-mended-log-was-too-long.md) A log that was mended from memory could be too long for any write
- [A50](a50-a-new-entry-behind-the-follower.md) A follower left out the entries that a rewound log put before its first index
- [A60](a60-a-forgotten-leader-answered-a-read.md) A leader that slept through an accepted loss answered a stale read
- [A25](a25-only-a-paused-leader-knows-the-term.md) A paused leader from a wrong clock's term undid writes that followed an accepted loss
- [A32](a32-beyond-the-seeds.md) A machine that was no witness heard only of the seeds' shards
- [A35](a35-a-machine-that-missed-a-restore.md) A machine that had missed a revert or a restore never heard of the shard again
- [A36](a36-counting-past-those-who-know.md) A machine that had gone back with its memory counted past those who knew
- [A46](a46-an-acceptance-without-its-term.md) A route could go on from an accepted loss without the leap of its indexes
- [A47](a47-a-memo-was-taken-in-part.md) A rejoin took part of a memo, and went on without the rest
- [A54](a54-a-clock-within-the-snapshot.md) With A39's fix, shards that went back together answered by each other's clocks
- [A80](a80-a-clock-with-no-date.md) A clock that read before 1972, or after 2213, let indexes come again
- [A19](a19-hidden-pause.md) A machine whose memory and clocks went back kept its lease for a second
- [A81](a81-only-the-clocks-tell.md) With A19's fix, a machine that went back served in three cases that `552bef5` had caught
- [A83](a83-lost-just-after-an-acceptance.md) A route went on empty, and said nothing, if its best logs were lost just after an accepted loss
- [A110](a110-intact-records-that-lack-the-best-log.md) Intact records went on in silence if the best log was lost just after an accepted loss
- [A121](a121-the-reserve-was-marked-too-late.md) An acceptance that was cut short left a majority that lacked the best log
- [A90](a90-reminders-went-astray.md) An idle gateway's reminders could miss the leader for ever
- [V1](v1-the-mark-fenced-the-worker-that-knew.md) A shard that found its disk behind ended the workers that remembered the lost writes
- [V10](v10-an-acceptance-threw-memos-away.md) An accepted loss threw away writes that memos held
- [V11](v11-a-mark-beside-a-worker-that-could-write.md) A database's record was marked as lost, and a zombie could still write over the mark
- [V12](v12-a-rewrite-crowded-out-a-memo.md) A rewrite of a lost record's log could crowd out its memo
- [V20](v20-half-an-acceptance-shut-out-memos.md) An acceptance that was cut short could still throw away what memos held
- [S50](s50-a-long-log-left-no-memo.md) A log that no write holds left no memo, and its writes could be lost in silence
- [L60](l60-the-last-to-know-made-room.md) At full launchers, the keeper ended the last worker that knew of a booking
- [K11](k11-the-gate-missed-the-catalog.md) The runbook called a refill over while the catalog's records were still empty
- [K12](k12-the-gate-trusted-idle-keepers.md) The runbook called a refill over while no keeper knew anything
- [M10](m10-two-frozen-machines.md) A leader and a gateway that were frozen together stamped a hold too early
- [U12](u12-two-of-three-drift.md) Two clocks that drifted off together expired holds early, if only three machines were up
- [U20](u20-frozen-lone-machine.md) A lone machine that had been frozen stamped by the old time, and its new holds ended early
- [M1](m1-commits-that-did-not-wait-yet.md) Writes were confirmed before commits had begun to wait for the standby
- [M2](m2-two-standbys-of-one-name.md) A second standby took the first one's name, and the first was promoted
- [M21](m21-a-standby-that-came-and-went.md) A standby that came and went within one call was not counted
- [M3](m3-created-as-a-backup-began.md) A backup was called whole, and a route that was created as it began came back stopped
- [M4](m4-a-frozen-machine-stamped-late.md) A frozen machine stamped a hold half a minute before it was asked for
- [W3](w3-a-busy-routes-history.md) A busy route keeps less of its log than `--log-retention`
- [W1](w1-unseen-failovers.md) A PostgreSQL failover that lacked under a second lost holds in silence
- [T1](t1-full-disk-without-a-count.md) A full disk confirmed writes that no witness heard of
- [S4](s4-backup-called-whole.md) A backup was called whole, and its route did not come back
- [S6](s6-table-restored-in-place.md) A DynamoDB table that was restored under its own name sold seats twice
- [Z25](z25-nobody-counts-direct-writes.md) A DynamoDB table goes back to when its shards were down, and functions had written on
- [Z27](z27-a-copy-that-was-tried.md) A copy of a DynamoDB table served the original's data folders once it had been tried
- [Z26](z26-a-function-with-another-bucket.md) A function kept acknowledged values in a bucket that was not the cluster's
- [Z3](z3-a-table-swapped-unseen.md) A DynamoDB table that was restored while nobody called it sold seats twice
- [Z4](z4-functions-on-a-refused-table.md) Functions served from a DynamoDB table that every shard had refused
- [G1](g1-reused-names.md) After a restore, a lost booking's name led to another customer's booking
- [G4](g4-follower-skips.md) A follower skipped the start of a log that had begun again, and was not told
- [U11](u11-follower-without-an-entry.md) A follower that had yet to see an entry skipped a rewound log in silence
- [U2](u2-slow-copies.md) Accepting the catalog's loss emptied routes that only slow shards listed
- [U4](u4-old-disk-in-a-later-term.md) A wrong clock at one accepted loss let one old disk undo later writes
- [P1](p1-refilled-too-soon.md) The runbook called a disk refilled when nothing was refilling it
- [C2](c2-two-clusters-on-one-port.md) Two clusters shared one booking port, and a seat went to two customers
- [R4](r4-retry-told-it-failed.md) The retry of a saved write was told that it had failed
- [C5](c5-metrics-without-pending-routes.md) The metrics left out a route that waits for its records
- [C6](c6-checks-after-deletions.md) `/readyz` and `/healthz` failed for good once many of `--routes` were deleted
- [F4](f4-no-catalog.md) The admin port said that there is no `$catalog` while one keeper handed it to another

## Fixed: security

- [C3](c3-a-port-taken-by-another-user.md) Another user took a server's port, and was sent the control token
- [C8](c8-outside-links-in-the-clear.md) `--tls` left an outside NATS or PostgreSQL in the clear
- [C10](c10-false-sentences-on-security.md) Three sentences of security.md were false
- [C15](c15-an-empty-authority.md) An empty `--nats-ca` or `--tls-cert` turned TLS off
- [C16](c16-localhost-has-two-addresses.md) With `--admin localhost:8081`, another listener was sent the admin token
- [U30](u30-a-worker-could-write-the-board.md) A worker could write to its launcher's board

## Fixed: hangs

- [A341](a341-a-shift-with-no-workers.md) At full launchers, a sleeper waited in a shift that had no workers
- [A391](a391-created-as-its-shard-dies.md) A route that is created as its shard dies is never healed
- [Two steps](../decisions/two-steps-the-checks-did-not-know.md) The simulator took a route that is placed again, and an ID that wrong clocks refuse, for breaches
- [Z14](z14-a-keeper-that-loses-large-packets.md) A keeper whose machine loses large packets fences healthy workers
- [A130](a130-only-the-keeper-hears-the-workers.md) A gateway that reaches no worker of a route cannot call it, if its keeper reaches none either
- [L31](l31-places-of-no-use.md) At full launchers, a route stayed down while others had workers to spare
- [Y3](y3-an-inspection-outlasts-its-minute.md) On a slow store, `accept-loss` for many routes ran out of time, and accepted nothing
- [Y1](y1-a-used-name-waits.md) A name that had been used before was not created while most of its earlier route's shards were down
- [Z58](z58-an-older-program-starts-a-restore.md) A restored cluster waits for an operator if an older program starts it
- [Z31](z31-a-route-from-another-history.md) A disk from a history that was given up brings back a route that has no records
- [S51](s51-an-older-worker-and-a-long-log.md) An older program's worker panics if it must store a log of over 4 MB
- [Z28](z28-a-refused-table-took-the-bucket.md) A DynamoDB table that was refused kept the right one from its bucket
- [Z70](z70-parted-on-disks.md) On disks, an older seed's start parted every machine without shards
- [Z55](z55-a-restore-split-in-two.md) One restored cluster split into two lineages, and never served again
- [Z21](z21-lost-garbage.md) With short-lived workers, the gate never opened after damage
- [Z23](z23-always-the-lowest-loss.md) One lost value hid the others from every search for a log that can be used
- [Z18](z18-a-relayed-reply-missed-the-spare.md) A keeper's relayed reply never reached a gateway that was on a spare
- [Z13](z13-retries-escape-the-bounds.md) Retries escaped the bounds on a replay, so a new leader took ten seconds
- [Z40](z40-shared-fetches.md) With Z13's fix, groups that shared a worker could still take ten seconds to fetch what their replays read
- [Z7](z7-a-small-max-payload.md) On a NATS server with a small `max_payload`, the log call timed out for ever
- [Z8](z8-a-closed-record.md) One disk that remembered a lost deletion stopped its route at the next restart
- [O1](o1-collapse.md) One passing disturbance took a half-busy cluster down, and it stayed down
- [O3](o3-too-many-workers.md) With too many workers for the cores nothing ever served, and memory grew
- [O4](o4-endless-relay.md) A relay that congestion had started never ended on a busy route
- [O5](o5-copies.md) After the mailbox servers had restarted, copies of letters multiplied
- [O6](o6-surveys-and-searches.md) Surveys, searches and polls still slowed a recovery
- [O8](o8-paused-workers-fill-the-launcher.md) Paused workers filled the launcher, and kept their successors out
- [O9](o9-late-election.md) A route waited seconds for an election after the mail was quick again
- [R1](r1-long-replay.md) A group whose log took over a second to replay never had a leader again
- [R2](r2-crowd-of-calls.md) A crowd of calls deposed leader after leader, and none was answered
- [L1](l1-keeper-with-dead-links.md) One keeper with dead links stopped its routes for good, beside two healthy keepers
- [C1](c1-keeper-without-launchers.md) A keeper that reached no launcher kept its routes, and they stayed down
- [C4](c4-route-never-serves.md) A route was created with 200 and never served, if one keeper could not reach the shards
- [P2](p2-crowding-after-a-cut.md) A keeper that had been cut off put all five workers of its routes on its own machine
- [P5](p5-crowding-stays.md) A crew that had started on one machine stayed there
- [L6](l6-deaf-worker.md) A worker that heard no peer held up a rejoin, with every shard up
- [L7](l7-deaf-keeper.md) A keeper that was heard, and heard nothing, kept its routes and did nothing for them
- [L8](l8-deaf-predecessor.md) A successor waited for a worker that had lost its shard and did not hear it
- [L9](l9-keeper-alone.md) A keeper that heard only itself evicted every worker, twice a second
- [L12](l12-keeper-of-two.md) The only keeper of two machines would not use its own
- [S5](s5-full-disk-and-a-restart.md) One full disk kept every route down after a restart
- [S3](s3-a-refill-stalls-on-its-disk.md) A refill onto an ordinary disk wrote the same tables over and over
- [S7](s7-a-refill-stalls-on-its-link.md) A refill stood still on a narrow link, and the worker's memory grew
- [S1](s1-dead-sessions.md) PostgreSQL kept dead shards' sessions for two hours, and then let nobody in
- [S10](s10-a-starved-store.md) A starved outside store worked only for callers who had gone
- [S12](s12-a-distant-server.md) With S2's fix, a PostgreSQL that was over 300 ms away could never be reached
- [C7](c7-workers-pile-up.md) Workers that were never heard piled up
- [C17](c17-a-slow-program.md) With C7's fix, a worker program that took over ten seconds to start never ran
- [C11](c11-a-log-that-nobody-reads.md) Nothing was mended while the log was not read
- [G3](g3-cancelled-calls.md) Calls that a client had given up blocked its calls to healthy routes
- [G6](g6-a-crowd-of-followers.md) Many followers of one log stalled every route of their gateway
- [G7](g7-a-log-without-end.md) `mayfly log`, `Route.Log` and `Client.History` did not end on a busy route
- [G9](g9-impatient-callers-find-no-leader.md) A crowd of impatient callers never looked for the new leader
- [U5](u5-two-inits.md) Two `init` founded two clusters, and no machine ever started
- [U6](u6-nodes-per-worker.md) A library client never got an answer after `nodes-per-worker` was changed
- [T2](t2-a-dead-keepers-machine.md) With A3's fix, one dead keeper's machine stopped every route after a restart
- [T3](t3-slow-folders.md) With A2's fix, a shard that restarted never served while the witnesses' folders were slow
- [A16](a16-a-look-held-up-the-count.md) With A2's fix, a shard on a slow store lost its lease
- [A17](a17-a-count-that-lands-late.md) With A2's fix, a count that landed late made a whole database pass for an old one
- [A26](a26-a-huge-snapshot-is-gone.md) An accepted loss offered a log whose huge snapshot was on no disk
- [A27](a27-a-leader-that-hears-one-peer.md) A leader that reached no peer, and heard one, held up a rejoin for good
- [X1](x1-a-handover-through-a-restart.md) A leader whose shard restarted during its handover never left
- [A34](a34-a-lone-up-that-hangs.md) With A2's fix, a lone machine's routes stopped five seconds after its `up` hung
- [A39](a39-slow-clocks.md) With A19's fix, four slow machines without shards all but stopped every route
- [A41](a41-a-table-that-nobody-can-read.md) A route whose table was damaged on every disk elected leaders without end
- [A49](a49-a-damaged-record-is-not-told.md) A rejoin waited for a damaged record whose worker it could not mail
- [A51](a51-an-older-restore.md) After an upgrade, one machine that had missed an earlier restore stopped every route
- [A52](a52-a-mark-that-was-lost.md) The mark of a restore could be lost, and a machine that had missed it then put good disks behind
- [A53](a53-a-file-set-aside.md) A `progress` that had been renamed was read as a shard's note
- [A55](a55-a-new-shard-under-an-old-up.md) With A51's fix, a shard that restarted in the middle of an upgrade stayed down
- [U21](u21-paused-ups.md) Routes stopped while the `up`s of their launchers were paused
- [O11](o11-no-room-for-all.md) When the launchers had no room for all the routes, even those that would fit did not serve
- [O12](o12-paused-workers.md) A machine that was nearly full of workers could stay down after they had all been paused
- [L21](l21-hung-workers-keep-their-places.md) Workers whose program hung at its start kept others out until their lifetimes ended
- [L22](l22-the-last-keeper-of-two.md) With launchers and keepers on just two machines, routes stopped if one of them lost its mail
- [L23](l23-an-old-keeper-covers-for-nobody.md) During an upgrade, an old keeper did not cover for a new one with dead links
- [L24](l24-trials-and-a-slow-program.md) With the first fixes for L21 and O11, a slow program did not come to run on a machine that it filled
- [L25](l25-workers-sent-away.md) O11's first fix sent away the workers of routes that were down for a moment
- [L26](l26-set-aside-for-good.md) With O11's fix, routes stayed down when there was room again for a majority of each
- [L27](l27-keepers-race-for-places.md) One keeper's spare workers took the places that another's routes needed
- [L29](l29-trials-without-end.md) With L21's fix, a launcher could grow without bound again
- [L30](l30-woken-and-sent-away.md) With O11's fix, workers that woke from a pause were sent away
- [M5](m5-no-mailbox-server-in-common.md) Two workers with no mailbox server in common stopped a route
- [M6](m6-the-right-program-never-led.md) The one worker with the right program could never lead
- [M9](m9-a-standby-came-back-beside-a-dead-shard.md) A standby's restart beside one dead shard stopped the routes
- [M20](m20-a-new-run-at-every-try.md) With M9's fix, slow saves kept a shard with a standby from ever answering
- [S17](s17-repeats-that-wait-in-the-server.md) Repeats of a slow write took PostgreSQL's connections
- [S18](s18-a-claim-takes-two-calls.md) No new worker could claim on a PostgreSQL that took over 0.75 s a call
- [C13](c13-a-crash-report-waits-for-the-log.md) A server that crashed was not restarted while nobody read the log
- [A48](a48-a-large-memo-stops-a-route.md) One lost disk could stop a route whose logs were nearly full
- [A70](a70-an-intact-log-without-its-table.md) An accepted loss offered an intact log whose table was on no disk
- [A82](a82-a-machine-just-in-time.md) With A19's fix, one slow machine held up every store call of the cluster
- [A92](a92-a-date-held-up-a-deletion.md) A route could not be deleted from a very full disk, or if an object of its was gone
- [S15](s15-a-pool-that-runs-out.md) A slow PostgreSQL stopped routes, though it answered within 1.5 s
- [V21](v21-too-many-logs-at-once.md) The loss of many routes with long logs could not be accepted
- [V30](v30-too-many-newest-values-at-once.md) An inspection of many routes with long logs found healthy shards unreachable
- [K4](k4-late-reports-after-a-takeover.md) A keeper that had just taken over believed a dead worker's late report
- [K5](k5-deaf-machines-and-a-storm.md) Deaf machines and a storm at once stopped a route for a little over five seconds
- [L42](l42-faults-found-in-turn.md) Faults that were found one after another took over five seconds on a slow network
- [L43](l43-a-dead-link-after-a-takeover.md) A keeper that took over was three seconds late to move a worker with a dead link
- [L70](l70-a-leader-that-cannot-commit.md) On a slow network, a leader that cannot commit is replaced too late
- [A240](a240-a-restarting-shard-and-a-slow-network.md) A leader whose shard keeps restarting is replaced too late, if the network slows just then
- [K13](k13-no-common-server-is-found-late.md) Two workers with no mailbox server in common can stop a route for over five seconds
- [L50](l50-no-window-for-a-new-keeper.md) A keeper that started during a pause asked for all the successors at once
- [L62](l62-a-few-quick-calls.md) A few quick calls kept a long replay on a slow shard
- [A61](a61-votes-judged-late.md) A worker that got no votes was moved up to two seconds late
- [U50](u50-asking-the-time-in-slow-mail.md) Asking the time kept slow mail slow, and a route was silent for six seconds

## Fixed: other broken promises

- [A400](a400-a-backlog-fills-the-link.md) After an outage of the store, a crew's backlog fills its workers' links
- [A401](a401-a-move-waits-for-the-rounds.md) After a full restart, a sleeper's move waits for the other sleepers
- [A410](a410-a-long-poll-ends-early.md) A long poll can end half a second early
- [A340](a340-sleep-before-a-reboot.md) The time that a route slept before a lone machine's reboot did not count
- [A290](a290-an-emptied-shard-counts-again.md) A dead shard that had been emptied showed records again
- [Z90](z90-a-lost-fork-keeps-its-source.md) A stream whose fork was lost was never freed
- [Z29](z29-an-unanswered-call-at-the-start.md) One unanswered call keeps a starting shard down on DynamoDB
- [Z74](z74-trimmed-twice.md) A follower that had missed nothing was ended with `log_trimmed`
- [Z57](z57-a-trials-date-went-home.md) A machine that stayed out of a trial took the trial's date home
- [Z19](z19-a-false-rewind.md) A follower was told that the log had gone back, when a leader was only paused
- [Z16](z16-workers-outlive-a-hung-launcher.md) Workers outlived `--lifetime` while their launcher hung
- [Z36](z36-log-jumped-over-a-trim.md) `mayfly log` jumped over a trim, and ended well
- [Z37](z37-a-ttl-of-zero.md) `--ttl 0` held seats for ten minutes
- [Z15](z15-a-gap-in-the-mail-undid-a-verdict.md) A gap in a worker's mail made the keeper doubt a dead link that it had already found
- [Z6](z6-a-late-request-called-bad.md) A gateway that woke from a pause answered valid requests with 400
- [Z47](z47-no-answer-before-the-deletion.md) A route whose deletion had been undone was not reminded, if it had never answered that client before
- [Z32](z32-no-reminders-after-a-lost-deletion.md) A gateway or library client never again reminded a route whose deletion had been undone
- [Y2](y2-no-room-for-a-date.md) A route's deletion did not end while most of its disks had no room at all
- [A33](a33-a-dead-witness-at-every-step.md) With the lease, a power cut beside a dead keeper's machine took over five seconds
- [A37](a37-a-port-that-was-not-extended.md) A port that `up` had picked was sometimes not kept on its second address
- [A42](a42-an-election-that-a-rejoin-overtakes.md) An election that a rejoin overtook came up to a second late
- [A43](a43-a-deaf-leader-and-a-stray-letter.md) A rejoin waited four seconds for a leader that heard no peer
- [A44](a44-a-successor-on-the-far-side.md) A worker that was moved away from a cut waited for a handover across it
- [A45](a45-a-keepers-pause-put-off-a-launch.md) A keeper that woke from a pause left a slot empty for three times as long
- [A91](a91-reminders-without-end.md) Reminders went on to deleted routes, and kept idle workers awake
- [C12](c12-unknown-parameters.md) The admin port's reads took parameters that they ignored
- [C14](c14-a-last-line-lost.md) The line that says why a process ends could be lost
- [C20](c20-a-change-of-the-mail-ended-calls.md) A change of the mailbox servers ended `up`'s calls to the catalog
- [F1](f1-crews-replaced-for-a-new-mailbox-server.md) A keeper that restarted for a new mailbox server replaced whole crews of healthy workers
- [F9](f9-a-change-of-the-file-ended-calls.md) A change of the cluster file ended `up`'s calls to the shards
- [G5](g5-many-dead-routes.md) Many dead routes took the room of the healthy ones
- [G8](g8-a-stray-command.md) One stray library write made a route's log answer 500
- [G2](g2-refusals-on-a-slow-store.md) A slow store made the gateway refuse nine calls in ten
- [G30](g30-sent-away-for-too-long.md) After G10's fix, customers were told to stay away from a route that was back
- [K2](k2-init-ignored-its-body.md) `POST /v1/init` ignored what it was given
- [K10](k10-a-creation-got-404.md) A creation that a deletion overtook was told that there is no such route
- [L2](l2-lost-zone.md) Losing one zone of three stopped routes for up to 13 s
- [L4](l4-twins.md) Duplicate successors waited for a node that nobody ran
- [L11](l11-leader-without-peers.md) A leader that had lost its peers and their shards held up their rejoins for seven seconds
- [L13](l13-backlog-as-congestion.md) Calls that had been lost passed for congestion, and were repeated one at a time
- [L20](l20-paused-workers-killed.md) With O8's first fix, a full launcher killed paused workers
- [L28](l28-one-full-launcher.md) A keeper sent workers away though a launcher had room
- [O20](o20-a-repacking-with-no-room.md) On several machines, a change of `--nodes-per-worker` for which there was no room stopped routes
- [Z80](z80-the-original-behind-a-pooler.md) A trial restore took over the stopped original's database, through another pooler
- [L32](l32-short-with-room-to-spare.md) With L27's fix, routes were kept to three workers though there was room for all
- [L40](l40-a-rejoin-looked-too-seldom.md) A rejoin was up to 0.9 s late to see a term that it had asked for
- [L41](l41-a-newcomer-missed-the-campaign.md) A worker that just missed a campaign waited a second for the next
- [L61](l61-a-pre-vote-overtook-the-keeper.md) A pre-vote that overtook the keeper's word was dropped
- [O2](o2-the-backlog-of-an-outage.md) The backlog of an outage was refused over and over
- [O13](o13-lost-roll-calls.md) Half of a machine's workers were replaced just after it had recovered
- [O14](o14-window-and-slow-starts.md) After a storm, launches waited for the window although the cores were idle
- [O15](o15-window-for-the-dead.md) The window made the recovery from a storm longer
- [P7](p7-two-seeds-draw-at-once.md) After a power cut one seed started in an instance of its own
- [R3](r3-unbounded-replay.md) Nothing bounded what a replay had to fetch, or how long it ran
- [R5](r5-report-of-panics.md) A report of many panics did not fit a letter
- [R6](r6-shared-replay.md) A worker with many nodes took over five seconds to serve them all
- [R7](r7-pinned-memory.md) What calls kept in a worker's memory had no total
- [S2](s2-failover-from-a-dead-machine.md) A PostgreSQL failover took 13 to 20 s if the old primary's machine was dead
- [S8](s8-objects-of-a-deleted-route.md) A deleted route's objects stayed in S3 for ever
- [S9](s9-a-lost-value-in-a-copy.md) A lost value in a shard's copy of the routes was never repaired
- [S11](s11-a-late-upload.md) An upload that came after its route's deletion could stay in S3 for ever
- [S13](s13-yielding-to-a-hung-disk.md) With S7's fix, a copy went on up to 12 s after its disk had stopped hanging
- [S14](s14-reading-terms-on-a-slow-store.md) With L6's fix, a group that had no leader used up a slow database's connections
- [S16](s16-two-elections-thrown-away.md) A crash loop and a retirement each threw an election away
- [S30](s30-a-founding-passed-for-a-restart.md) A route's founding passed for a restart of its shards
- [T5](t5-tripled-launches.md) With the first fix for L1, one route that was down tripled every launch in the cluster
- [U13](u13-needless-trimmed.md) A follower from beyond the log's end was told that the log was trimmed
- [U51](u51-writes-in-the-lobby-had-no-limit.md) Writes that waited for the time did not count as backlog
- [U60](u60-connections-to-a-hung-witness.md) Each clock check left a connection behind while a witness hung
- [V2](v2-a-date-kept-the-bucket-unswept.md) A deleted route that kept its date left its objects in the bucket
- [V40](v40-shown-as-refilled-too-soon.md) A node was shown as refilled before its disk held the log
- [W2](w2-calls-that-outlive-their-callers.md) A call went on killing workers for 9.5 s after its caller had gone
- [W4](w4-abandoned-reads-kept-the-room.md) Large reads whose callers had gone kept small calls out
- [X2](x2-a-newcomer-is-not-asked.md) A candidate never asked a worker that had started after it stood
- [X3](x3-a-zombies-refusal.md) A zombie's refusal ended a call that its successor would have answered

## Fixed: tests

- [F2](f2-exact-indexes.md) The test of the lock example demanded exact indexes
- [F3](f3-disks-lost-at-different-times.md) The test of a backup of missing disks lost its three disks at different times
- [F5](f5-load-tests-starve-each-other.md) The packages that load real processes starved each other
- [F6](f6-tests-on-two-cores.md) `make test` failed on two cores
- [F7](f7-a-panic-that-is-repeated.md) The test of a bad call demanded exactly two panics
- [F8](f8-a-reservation-that-held-nothing.md) A port that had been reserved was sometimes in use
- [F10](f10-the-simulators-tests-outran-gos-limit.md) The simulator's tests together outran Go's limit on a package
- [F13](f13-an-answer-before-its-request.md) The chaos tests sometimes failed together, with a data race
- [T4](t4-guards-uncaught.md) With O1's fix two guards were no longer caught
- [K283](k283-a-slow-seed-passed-for-a-hung-one.md) A slow seed passed for a hung one
- [K284](k284-what-the-outside-stores-tests-missed.md) What the tests of the outside stores missed (fixed in part)
- [K285](k285-planted-bugs-had-no-guards.md) Bugs that the seeds missed had no guards
- [K286](k286-tests-that-were-loosened.md) Tests that were loosened

## Fixed since `6a125c19`

- [A24](a24-only-others-know.md) A disk lost its last second with its worker, and only other processes knew of the writes
- [A120](a120-sent-away-before-the-memo.md) At full launchers, the keeper ended the last worker that knew of a booking just as its shard came back
- [A403](a400-a-backlog-fills-the-link.md#what-is-left-a403) After an outage of the store, a write to a busy route waits behind that route's backlog
- [A402](a402-a-restart-reads-whole-logs.md) A restart of busy shared workers is late when cores, disks or links are short
- [A403](a403-a-backlog-is-logged-at-once.md) After an outage of the store, routes waited behind their crew's backlog
- [A430](a430-every-worker-remembers.md) At full launchers beside a dead shard, no crew of mixed routes makes room
- [A440](a440-only-a-gateway-has-heard.md) A gateway that alone has heard of a change of crews cannot call the routes
- [A442](a442-a-gap-before-the-verdict.md) A gap in a worker's mail puts off the verdict on its dead links
- [A443](a443-launches-that-are-never-heard.md) A keeper finds machines without mail one launch at a time
- [A460](a460-a-load-guessed-too-much.md) A load in short pages makes many reads that find nothing
- [A470](a470-a-rejoin-under-an-ended-claim.md) A rejoin deposed the leader, although its shard had restarted again
- [CL1](cl1-the-log-right-was-not-enough.md) A token with the right `log` could not use `mayfly log`
- [CL2](cl2-a-revoked-admin-watched-on.md) A revoked admin token went on watching
- [CL3](cl3-a-slow-link-never-got-the-log.md) Over a slow link, the log could never be read
- [CL4](cl4-watchers-heard-a-silent-route.md) Watchers were told that a silent route answers
- [CL5](cl5-a-slow-watcher-got-old-maps.md) A slow consumer of Watch was given ever older seat maps
- [CL6](cl6-a-burst-that-fits-is-refused.md) A burst that fitted got 429s, and so did other customers
- [CL7](cl7-a-gateway-went-back-to-its-first-certificate.md) A restarted gateway went back to the first certificate
- [CL8](cl8-the-live-page-was-green-without-a-gateway.md) The live page was green while no gateway ran
- [CL9](cl9-a-leading-zero-meant-octal.md) The commands read a number with a leading zero as octal
- [CL10](cl10-a-403-was-undecided.md) The Go client reported a 403 as undecided
- [CL11](cl11-caches-kept-answers.md) Caches served stale reads
- [CL12](cl12-six-small-breaks.md) Six small breaks in the gateway and its client
- [CL13](cl13-a-watch-denied-a-remade-route.md) A watch got 404 for a route that exists
- [CL14](cl14-a-rotation-failed-the-live-page.md) Rotating the booking token failed the live page's calls
- [CL15](cl15-gateways-moved-at-a-restart.md) After a lone machine restarted, its gateways' own addresses were dead
- [F11](f11-tasks-stopped-in-any-order.md) A simulation did not replay, because tasks stopped in any order
- [F12](f12-the-generator-cut-offsets-short.md) After its fix, the load generator cut offsets short
- [J2](j2-a-join-in-the-first-second.md) A machine that joined in a cluster's first second panicked
- [K102](k102-leap-shortens-a-hold.md) A leap of a single machine's clock shortened the holds that ended beyond it
- [K104](k104-hold-outlasts-its-end.md) A hold can outlast its `expires_at`
- [K109](k109-a-copy-with-the-standbys-name.md) PostgreSQL failed over to an old copy that had the standby's name
- [K110](k110-new-routes-ignored-databases.md) New routes were placed without regard to databases
- [K111](k111-safe-to-ignored-later-routes.md) `safe-to` did not weigh a route that was created after its answer
- [K112](k112-an-old-records-log-was-not-offered.md) An accepted loss did not offer the log that a move had left
- [K113](k113-a-backup-lacked-a-new-route.md) A backup could lack a route that had yet to serve
- [K116](k116-a-flipped-bit-passed-for-a-torn-write.md) A flipped bit in a shard's last commit passed for a torn write
- [K118](k118-busy-crews-keep-their-places.md) At full launchers beside a dead shard, busy crews made no room
- [K126](k126-one-shard-fails-a-backup.md) One shard that hung amid its dump failed the whole backup
- [K128](k128-a-power-cut-after-a-healing.md) A power cut just after a seed's healing took 8.3 s (probably fixed)
- [K134](k134-a-link-that-is-cut-in-a-handshake.md) A link that was cut amid a TLS handshake was dialled again late
- [K140](k140-other-sites-booked-seats.md) With no token, another site's page read customers' names and held a seat
- [K141](k141-a-slip-was-a-token.md) A slip in a token file became a token with every right
- [K144](k144-untried-sleepers-counted-as-serving.md) Sleepers that could not serve counted as serving until they were tried
- [K145](k145-the-documents-disagreed.md) The documents disagreed in twelve places
- [K146](k146-a-view-was-read-with-no-watcher.md) A view was read again after its last watcher had left
- [K147](k147-a-late-creation-of-a-stream.md) A late try of a creation brings back a deleted stream
- [K148](k148-a-late-deletion-with-no-id.md) A late deletion with no ID takes the next route of its name
- [K150](k150-an-upgrade-asks-no-idle-machine.md) `mayfly upgrade` does not ask a machine that runs no worker
- [K151](k151-a-successor-had-no-place.md) A route with 16 predecessors kept no successor that was replaced
- [K152](k152-a-late-edit-of-a-setting.md) An edit of a setting that came late counted, though it had been undone
- [K153](k153-a-machine-was-drained-once-more.md) A machine that had joined again was drained once more
- [K154](k154-safe-to-went-by-its-own-replicas.md) `safe-to` weighed later routes by its own machine's `--replicas`
- [K156](k156-a-504-after-a-revert.md) A write just after `predecessors revert` got a 504
- [K157](k157-an-old-page-of-the-list-hid-a-missing-one.md) In a DynamoDB backup, an old page of the list of routes hid a missing one
- [K158](k158-broken-records-were-counted-by-table.md) A restore counted a route's broken records in each DynamoDB table apart
- [K160](k160-short-writes-behind-long-ones.md) Short writes waited behind long ones
- [K161](k161-an-excerpt-took-quadratic-time.md) A cold call with many look-ups took time in the square of their number
- [K162](k162-three-readers-of-http-disagreed.md) The gateway's three readers of HTTP disagreed
- [K163](k163-a-scan-fetched-each-table-twice.md) A long cold scan fetched its tables twice
- [K164](k164-a-resumed-gateway-made-a-stream-again.md) A resumed gateway made a deleted fork or long stream again
- [L71](l71-a-leader-whose-copies-lagged.md) A follower whose copies lagged replays for over five seconds when it comes to lead
- [L73](l73-a-page-across-a-leap.md) A page of the log that spanned a leap of the index was fetched a table at a time
- [L74](l74-moves-that-helped-were-backed-off.md) The last worker was left on a bad machine, since the others had been moved
- [L75](l75-calls-waited-though-a-relay-was-found.md) Calls waited out their timers although a relay had been found
- [L76](l76-a-harmless-call-was-barred.md) A harmless call was barred for a minute, though its leader had lived
- [L85](l85-the-model-took-every-timer-for-a-lease.md) The simulator's model took every timer for a lease
- [MV1](mv1-a-dead-machine-is-not-taken-back.md) A dead machine that returns is not used, if the catalog needs it
- [MV2](mv2-safe-to-counted-a-draining-machine.md) `safe-to stop` counted on a machine that was being drained
- [MV3](mv3-later-seeds-trusted-no-disk.md) `--trust-disks-after` never acted once the first seeds had been replaced
- [MV4](mv4-routes-beyond-the-room.md) On several machines, `PUT` accepts routes that have no room
- [MV5](mv5-a-moved-record-stayed.md) A moved record stayed for good on a disk that returned
- [MV6](mv6-a-drain-waits-for-a-deletion.md) A drain that waits for a deletion never ends, and gives no reason
- [MV7](mv7-no-witness-remembers-an-absent-disk.md) A returning disk is refused if every other machine was replaced meanwhile
- [MV8](mv8-shards-restart-at-full-launchers.md) At full launchers, a restart of the shards keeps routes down
- [MV9](mv9-rejoined-names-leave-no-mailbox.md) Drained machines that join again take the last mailbox server away
- [MV10](mv10-an-edit-leaves-no-mailbox.md) One edit of the cluster file leaves no mailbox server
- [MV11](mv11-idle-routes-keep-their-places.md) On several machines, idle routes make no room for one that is called
- [MV12](mv12-status-called-a-refill-over.md) With sleep, `status` called a refill over before it had begun
- [MV13](mv13-a-cut-off-machine-asks-its-old-seeds.md) A machine that was cut off never finds the new seeds
- [MV14](mv14-a-late-edit-revives-a-machine.md) An edit that arrives late brings a drained machine back
- [MV15](mv15-a-new-seed-ended-all-sleep.md) A healing ended all sleep
- [MV16](mv16-two-records-on-one-machine.md) A restart of one machine left routes with two records on one machine, for good
- [MV17](mv17-a-joined-machine-kept-old-settings.md) A joined machine kept old settings once its contact had left
- [OP1](op1-deleted-records-on-a-disk-that-was-away.md) A deleted route stayed for good on a disk that was away
- [OP2](op2-nobody-swept-an-idle-group.md) A deleted stream was never erased if its last fork expired
- [OP3](op3-no-backup-after-a-start-on-a-full-disk.md) After `up` had started on a full disk, every backup failed
- [OP4](op4-upgrade-beside-old-workers.md) While routes slept, `mayfly upgrade` raised a version that most workers lacked
- [OP5](op5-a-revert-beside-a-dead-shard.md) `predecessors revert` stops a serving route if one of its shards is dead
- [OP6](op6-damage-was-named-an-interval-late.md) `backup --every` kept damage to itself for a whole interval
- [OP7](op7-a-restore-put-a-majority-in-one-zone.md) A restore on new machines put most of a route's records in one zone
- [OP8](op8-no-backup-beside-a-dead-machine.md) Beside a dead machine, no backup succeeds while routes are being created
- [OP9](op9-a-joined-seed-without-its-folder.md) A restore in place leads nowhere if a joined seed has lost its folder
- [OP10](op10-a-backup-forgot-the-packing.md) A backup forgot a change of `--nodes-per-worker`
- [OP11](op11-a-backup-of-another-release-said-try-again.md) `backup` said "try again" to a cluster of another release
- [OP12](op12-a-backup-lacked-an-upgrade.md) A backup that began just after `mayfly upgrade` restored half of the upgrade
- [OP13](op13-the-manual-let-a-disk-go-too-soon.md) Step 5 of "Replace a disk" passed while nothing could refill
- [PR1](pr1-one-wrong-mtu.md) One machine of five with a wrong MTU stopped every route
- [PR2](pr2-no-inodes-and-no-backup.md) With no inode left, shards exited, and after a restart no backup could be taken
- [PR3](pr3-backups-died-with-their-reader.md) `backup --every` died or stood still with the reader of its output
- [PR4](pr4-a-stray-character-made-a-new-zone.md) A zone's name with a stray character was a new zone
- [PR5](pr5-events-split-a-character.md) Events garbled a character that was split between two appends
- [PR6](pr6-two-misfits-of-streams.md) Streams refused a client that had stopped sending, and a weak `ETag`
- [PR7](pr7-a-damaged-key-spoilt-a-record-for-good.md) A bit that flipped in a key spoilt a record for good
- [QF1](qf1-harmful-buttons-on-a-real-cluster.md) The live page offered to kill the workers of a real cluster
- [QF2](qf2-the-storm-button-moved.md) The storm button forgot its first click when the page moved
- [QF3](qf3-no-probe-meant-this-machine.md) No check could serve as a probe of one machine
- [RC1](rc1-an-early-append-outlived-its-term.md) An early append outlived its term, and a seat was sold twice
- [RC2](rc2-a-nearly-full-disk-stores-no-term.md) A nearly full disk stored no term, so a minority's restart stopped the route
- [RC3](rc3-a-leader-without-snapshots-stays.md) A leader that could take no snapshot stayed, and refused every write
- [RE1](re1-a-shard-waits-for-nothing.md) After a restart beside a dead machine, a shard waited 4.8 s for nothing
- [RE6](re6-no-backup-beside-a-dead-machine.md) Backups fail beside a dead machine while routes are being created
- [RE7](re7-healthy-while-a-busy-route-was-down.md) With `--idle-after`, `/healthz` and `/readyz` passed while a busy route was down
- [SM1](sm1-a-scan-fetches-deleted-values.md) A scan over deleted keys failed for reading too much
- [SM2](sm2-a-sweep-read-deleted-streams.md) After many small streams were deleted, no source was freed
- [SM3](sm3-a-read-renewed-nothing.md) A read got 200, and its stream expired at once
- [SM4](sm4-a-stale-close-succeeded.md) A close with a stale `If-Match` succeeded on a closed stream
- [SM5](sm5-a-browser-kept-a-410.md) A browser kept a stream's 410 for good
- [SM6](sm6-a-path-stayed-taken.md) A deleted source's path stayed taken after its last fork had expired
- [SM8](sm8-a-stall-ran-down-a-ttl.md) A stall deleted streams that had a live reader
- [SM9](sm9-long-appends-starved-each-other.md) Long appends through several gateways starved each other
- [SM10](sm10-a-revoked-reader-read-on.md) A live reader that stayed behind read on after its token was removed
- [SM11](sm11-tail-stopped-at-deep-json.md) One deeply nested message stopped `mayfly tail` for good
- [SM12](sm12-a-cold-scan-times-out.md) A scan within the limits timed out after a change of leader
- [SM13](sm13-the-default-machine.md) Which machine `Create` picked depended on which group came first
- [ST1](st1-deleted-rows-stayed-in-the-table.md) A deleted route's bookings stayed in the DynamoDB table
- [ST2](st2-functions-never-swept-after-a-restore.md) On Lambda, a restored cluster never deleted an unused object again
- [ST3](st3-a-reload-between-check-and-commit.md) A reload between a write's check and its commit was missed
- [ST4](st4-a-join-restarts-every-shard.md) On PostgreSQL, a join restarts every shard of the server
- [ST5](st5-dynamodb-reads-starved.md) While Queries were slow, a busy route's old bookings could not be read
- [ST6](st6-one-recovering-database-kept-up-down.md) `up` started nothing while one of several databases was recovering
- [ST7](st7-a-failover-behind-a-proxy-was-late.md) Behind a proxy, bookings came back 27 s after a failover
- [TA1](ta1-a-late-creation-undid-a-deletion.md) A late creation undid a deletion
- [TA2](ta2-a-resumed-follower.md) A follower that was resumed from an image of its memory elected a short log
- [TA3](ta3-machine-vouches-for-itself.md) A machine that another had joined confirmed its own wrong clock
- [TA5](ta5-logged-time-stands-still-in-sleep.md) Logged time that was ahead stood still while its route slept
- [TA7](ta7-a-resumed-library-client.md) A library client that was resumed from an image of its memory took another read's answer
- [TA9](ta9-late-letters-set-the-time-back.md) Two repeated letters to an earlier worker made a leader stamp a minute in the past
- [TB1](tb1-a-standby-with-a-recovery-target.md) A standby with a recovery target confirmed commits that its promotion discarded
- [TB3](tb3-live-reading-counted-half.md) A stream expired within its TTL of a live reader's leaving
- [TB4](tb4-a-trim-refused-calls-with-no-offset.md) A trim refused calls that named no offset
- [TB5](tb5-a-watch-spanned-a-restore.md) The Go client's Watch went back across a restore
- [TB6](tb6-watchers-stayed-at-a-deaf-gateway.md) Go watchers stayed behind at a gateway that had lost its mail
- [TB7](tb7-a-401-had-no-cors-header.md) A web page could not read a stream's 401
- [TB8](tb8-a-page-of-two-moments.md) A fork's page mixed two moments
- [TC1](tc1-a-move-inherited-from-an-empty-folder.md) A move inherited from a volume that was not mounted, and the real one never counted again
- [TC2](tc2-a-stopped-routes-last-log-was-swept.md) A returning disk with a stopped route's last log was erased
- [TC3](tc3-pruning-after-a-lapse.md) One backup after a leap of the clock or an outage removed all the others
- [TC4](tc4-partial-backups-were-all-pruned.md) A series of partial backups kept no hourly or daily one
- [TC6](tc6-safe-to-did-not-wait-for-its-own-shard.md) `safe-to --wait` at a restarted machine did not wait for that machine's shard
- [TC7](tc7-a-fork-read-other-bytes-after-a-revert.md) After a revert of its source's group, a fork read bytes that it never had
- [TC8](tc8-a-successor-answered-as-the-old-version.md) After an accepted loss, new writes were answered as the version before `mayfly upgrade`
- [TC9](tc9-pruning-missed-damage.md) Pruning removed the last backup before a damaged one
- [TC10](tc10-one-bad-entry-cost-a-snapshot.md) One bad entry made `accept-loss` give up a whole snapshot
- [TD1](td1-a-late-first-bid.md) A late first bid made a sound worker end itself
- [TD2](td2-a-whole-spare-was-passed-over.md) A witness whose file had gone passed over its spare copy
- [TD3](td3-a-flip-on-the-way-to-postgresql.md) A bit that flipped on the way to PostgreSQL sold a seat twice
- [TD4](td4-a-shard-at-its-quota-exits.md) A shard whose quota stayed full exited again and again
- [TD5](td5-a-resumed-gateway-appends-again.md) A resumed gateway made answered appends a second time
- [TE1](te1-a-restart-undid-a-raised-retention.md) A restart undid a raised `log-retention`
- [TE2](te2-a-flag-could-not-be-taken-back.md) A joined machine's flag stayed in force after it was taken away
- [TE3](te3-a-last-log-was-let-go.md) `safe-to destroy` and `drain` let the disk with a route's last log go
- [TE5](te5-a-clock-ahead-thinned-a-series.md) A clock that was two hours ahead removed the last hour's backups
- [TE6](te6-a-default-that-no-group-ran.md) The default state machine was one that no group had run
- [TE7](te7-streams-did-not-stay-asleep.md) With `--idle-after` from one machine, groups of streams did not stay asleep
- [TF1](tf1-a-bad-sector-under-postgresql.md) A bad sector in one of five databases stopped a route
- [TF2](tf2-a-damaged-note-of-standbys.md) A damaged note of standbys in one of five databases stopped everything
- [TF3](tf3-the-fault-of-a-destroyed-standby.md) A sound standby was refused for the setting of a destroyed one
- [TF4](tf4-a-note-from-before-pg-upgrade.md) After pg_upgrade, a promoted backup was accepted
- [TG1](tg1-ttls-kept-each-other-from-ending.md) Many streams with a TTL kept each other from expiring
- [TG2](tg2-a-replaced-worker-could-not-start.md) A worker program that was replaced in the data folder could not start
- [TG3](tg3-removing-a-line-revoked-nothing.md) Removing a token's line left the token valid
- [TG4](tg4-a-repeated-deletion-took-the-next-fork.md) A repeated deletion with If-Match took the next fork at its path
- [TG6](tg6-an-interrupted-backup-stopped-forks.md) An interrupted backup stopped forks for 30 s
- [TG7](tg7-a-hung-shard-stopped-forks.md) A backup beside a shard that hung failed forks for 10 s
- [TH1](th1-the-sandbox-held-deleted-files.md) The workers' sandbox kept a deleted file's room
- [TH2](th2-slow-syncs-stop-a-shard.md) Slow syncs, which used to be ridden out, stop a cluster
- [TI1](ti1-a-flag-took-the-retention-with-it.md) To take a joined machine's flag away undid a seed's longer retention
- [TI2](ti2-a-drain-ends-the-files-trust.md) A drain turns off the `trust-disks-after` that every file has
- [TI3](ti3-a-mode-in-the-url.md) With `default_query_exec_mode=exec` in its URL, no shard started
- [TI4](ti4-a-waiting-edit.md) An edit that waits for a restart undoes a later change
- [TI5](ti5-short-ttls-on-a-slow-store.md) On a slow store, a short TTL runs late
- [TJ1](tj1-a-list-that-outgrew-its-count.md) With many routes, a shard whose disk had been away never served again
- [TJ2](tj2-a-copied-folder-was-never-synced.md) `up` confirmed writes on copied files that it had never synced
- [TJ3](tj3-a-watch-missed-its-comments.md) A watch missed its comments while reads were slow
- [TK1](tk1-old-writes-only-in-the-head.md) A DynamoDB backup lost a quiet route's last sales, however old they were
- [TK3](tk3-events-and-pages-disagree.md) Events and pages disagree about an offset within a character
- [TU2](tu2-events-began-within-a-character.md) The stock client garbled a character between its first page and its events
- [UA4](ua4-a-public-method-was-renamed.md) A public method was renamed, with no gain for users
- [UA1](ua1-create-needed-the-shards.md) A library client that could not reach the shards could not `Create`
- [TK4](tk4-skew-loses-a-page-of-routes.md) A DynamoDB backup with skew loses a page of the list of routes
- [TL1](tl1-pruning-keeps-the-damaged-backup.md) Pruning kept an hour's damaged backup, and removed its sound ones
- [TL2](tl2-green-while-the-gateway-had-no-mail.md) Every check passed while the only gateway had no mail
- [TL3](tl3-a-route-created-during-a-stop-waits.md) The manual promised too much for routes that are created during a stop
- [TL4](tl4-ready-while-a-sleeper-was-down.md) The checks passed while a sleeper could not be served
- [TL5](tl5-a-second-loss-hid-returned-disks.md) After a second accepted loss, nothing said that the first one's disks were back
- [TL6](tl6-a-machines-own-store-was-in-no-backup.md) A machine on another kind of store was in no backup
- [TM1](tm1-a-wiped-trial-machine-condemned-every-disk.md) A wiped machine that had run in a trial joined the original, and every disk was condemned
- [TO1](to1-parallel-puts-pass-the-room.md) Routes that were created at once all passed the check of the room
- [TO2](to2-a-join-undoes-a-raised-retention.md) A join undid a raised retention
- [TO3](to3-a-shorter-retention-never-counts.md) A shorter retention never counted
- [TO4](to4-root-locked-the-owner-out.md) A check by root locked a series' owner out
- [TO5](to5-a-replacement-on-another-store.md) A replacement of the same name runs on another kind of store
- [TP1](tp1-yes-accepts-unshown-losses.md) `accept-loss --all --yes` accepts losses that were never shown
- [TP2](tp2-the-second-yes-is-refused.md) A repeated `--yes` is refused again beyond twenty routes
- [TP3](tp3-a-reverted-machine-vouched-for-itself.md) A reverted machine vouched for itself, and a seat was sold twice
- [TQ1](tq1-full-disks-gave-their-records-up.md) Two full disks gave their records up, so one lost disk stopped the route
- [TR1](tr1-a-timer-fired-before-its-deadline.md) A timer fired before its deadline
- [TR2](tr2-a-lease-from-before-a-machine-was-alone.md) A leap shortened a lease that was given while two machines agreed on the time
- [TR3](tr3-another-scopes-lease-delayed-a-timer.md) Another scope's lease made a timer late by a whole outage
- [TR4](tr4-a-retired-scopes-label-stayed.md) A retired scope's label and one request ID stayed in the records
- [TS1](ts1-joined-machines-stayed-on-the-old-database.md) Joined machines stayed on the old database after a move
- [TS2](ts2-any-old-landmark-let-a-copy-in.md) Any old landmark let a copy take the original's database
- [TS3](ts3-a-joined-seed-with-a-disk-of-its-own.md) A joined seed that had lost its folder, but not its shard's mount, could not be restored in place
- [TS4](ts4-refilled-pointed-to-a-drop.md) While a loss was being undone, `refilled` never passed, and pointed to `predecessors drop`
- [TS6](ts6-a-stand-in-that-restarts.md) Restarts of a stand-in condemned the real disk
- [TS7](ts7-a-restore-dropped-the-retention.md) A restore from a backup dropped the cluster's `log-retention`
- [TS8](ts8-only-joined-machines-were-left.md) A restore in place never opened if only joined machines were left
- [TS9](ts9-two-leaps-emptied-a-series.md) Two leaps of the clock in a row emptied a series of backups
- [TT1](tt1-one-slow-link-slowed-every-census.md) One slow link slowed every shard of a large cluster
- [TT2](tt2-one-stale-seed-stopped-inheritance.md) One stale seed kept new seeds from learning of an absent shard
- [TT3](tt3-deputies-sold-beside-restored-seeds.md) Deputies sold on beside restored seeds, so a seat was sold twice
- [TT4](tt4-a-deputys-file-had-no-spare.md) One flipped bit in `progress.deputy` kept its machine from starting
- [TT5](tt5-lost-datagrams-held-up-every-census.md) Lost datagrams held up every census
- [TU1](tu1-a-second-reboot-fired-a-timer-early.md) A second reboot fired a lease's timer early
- [TU3](tu3-a-late-creation-found-the-successor.md) A late creation with a key was given another's stream or route
- [TU4](tu4-a-timer-for-now-waited-a-whole-outage.md) A timer for the present waited as long as the last outage
- [TV1](tv1-an-old-dry-run-covered-a-new-loss.md) An old dry run covered a new loss
- [TV3](tv3-a-silent-launcher-spoke-for-the-sleepers.md) One silent launcher made the checks pass for sleepers that no program could run
- [TV4](tv4-a-gateways-old-file-kept-the-old-database.md) A gateway's old cluster file kept joined machines on the old database
- [TW1](tw1-full-shards-ended-a-stream-in-use.md) Full shards ended a stream that was in use
- [TW2](tw2-a-timer-caused-elections-beside-full-shards.md) A timer with long names caused an election each second beside full shards
- [TX1](tx1-joiners-ignored-their-gateways-file.md) Joined machines stayed on the old database, though every file was right
- [TX2](tx2-deputies-sold-again-after-ten-seconds.md) An old cluster sold again ten seconds after its restored seeds had stopped
- [WN1](wn1-an-empty-disk-counted-too-soon.md) After a restore, an empty disk counted too soon, and was refused as a copy's
- [TK2](tk2-skew-around-a-snapshot.md) A DynamoDB backup with skew loses a route that was taking a snapshot
- [UB2](ub2-one-restored-seed-among-new-machines.md) The old cluster sold beside a seed that was restored among new machines
- [UB4](ub4-a-forgotten-machine-on-a-shared-database.md) On a shared database, a forgotten machine could not be restored
- [XA2](xa2-an-old-disk-never-catches-up.md) An old disk filled up, and never caught up
- [XA3](xa3-the-real-disk-after-a-copy.md) After a copy that lagged by under a second has served, the real disk is refused
- [XA4](xa4-safe-to-opened-no-seal-on-postgresql.md) On PostgreSQL, `safe-to destroy` checked no checksum
- [XA5](xa5-a-bad-page-stopped-a-route.md) One bad page in one of five databases stopped a route for good
- [XA7](xa7-fences-that-vanish-from-postgresql.md) After a blank page of fences, a trusted record hid all that it went on to acknowledge
- [XA8](xa8-a-damaged-witness.md) A witness whose file was damaged believed old disks
- [XB1](xb1-a-resumed-leader.md) A leader that was resumed from an image of its memory sold a seat twice
- [XB2](xb2-a-resumed-gateway.md) A gateway that was resumed from an image of its memory confirmed holds with other customers' answers
- [XB3](xb3-sleeper-never-fires-its-timer.md) A route that took a write after its order to sleep never fired that write's timer
- [XB4](xb4-a-shard-without-inodes-kept-exiting.md) A shard whose disk had no inodes exited again and again
- [XB5](xb5-deleted-ranges-fill-a-group.md) Deleted ranges made a small group refuse writes as full
- [XB6](xb6-reads-hide-stuck-writes.md) One reader kept a leader in office whose writes were all stuck
- [XB7](xb7-a-rejoin-takes-the-wrong-branch.md) After a resumed leader had forked its term, a rejoin could take the wrong branch
- [XC1](xc1-a-revert-brought-back-an-empty-fork.md) A revert brought back a fork whose inherited bytes had been freed
- [XC2](xc2-a-damaged-shard-deleted-a-predecessor.md) A damaged shard deleted the last copy of a predecessor
- [XC3](xc3-the-sweep-took-a-predecessors-record.md) The sweep erased a predecessor's last whole record
- [XC4](xc4-a-backup-had-an-empty-fork.md) A backup had a fork, but not the bytes that it inherited
- [XC5](xc5-a-successors-copies-were-erased.md) A keeper erased the last copies of a log
- [XC6](xc6-settings-that-differ.md) A joined machine's keeper trimmed logs by a retention that had been raised
- [XC7](xc7-a-late-call-on-a-route.md) A late deletion took the next route of its name, and a late creation undid a deletion
- [XC7](xc7-a-late-deletion-took-the-next-stream.md) A late try of a stream's deletion took the next stream at its path
- [XD1](xd1-other-sites-read-streams.md) With no token, another site's page listed and read every stream
- [XD2](xd2-commands-gave-tokens-away.md) Pressing Tab sent the admin token in the clear to any local user
- [XD3](xd3-a-monitor-read-last-words.md) A monitor token was shown a customer's data when a panic ended a worker
- [XD4](xd4-one-admin-call-took-gigabytes.md) One admin call of 15 MB took `up` to 2 GB
- [XD5](xd5-streams-printed-terminal-controls.md) `mayfly streams` printed a writer's control characters
- [XD6](xd6-passwords-reached-the-log.md) Some passwords reached the log, and some got no warning
- [XD7](xd7-admin-port-served-other-sites.md) With no token, the admin port carried out any GET of another site's page
- [XD8](xd8-a-slow-body-outlasted-its-token.md) A revoked token was shown a booking made 16 s later
- [XE2](xe2-a-repeated-key-stalled-its-producer.md) A repeated key did not move its producer on
- [XE3](xe3-a-repeated-key-got-another-answer.md) A repeat by key got another answer than the first
- [XE4](xe4-a-fork-at-minus-one.md) A fork at `-1` of a trimmed stream got 410
- [XE5](xe5-small-reads-beside-large-values.md) A call that read 750 bytes failed for reading too much
- [XE6](xe6-the-list-walked-deleted-streams.md) After many deletions, the list of streams timed out
- [XE7](xe7-a-retired-scope-leaves-traces.md) A retired scope's timers and expiring answers stayed in the records
- [XF1](xf1-a-dead-connection-to-lambda.md) One dead connection to Lambda's API kept every worker from starting
- [XF2](xf2-bytea-output.md) With `bytea_output = 'escape'`, `up` served once and never started again
- [XF3](xf3-hung-s3-stopped-dynamodb-calls.md) While S3 hung, routes that needed only DynamoDB stopped too
- [XF4](xf4-a-sleeper-kept-its-objects.md) Deleted bytes stayed in S3 for as long as their group slept
- [XF5](xf5-a-table-that-became-global.md) A table that became global was not refused
- [XF6](xf6-a-promoted-copy-without-a-note.md) A promoted copy with no note of standbys was accepted
- [XF7](xf7-no-series-on-nfs.md) No series of backups can be kept on NFS
- [XF8](xf8-one-worker-out-of-memory-stopped-the-unit.md) One worker out of memory would stop its machine's whole unit
- [XF9](xf9-a-base-backup-answered-for-the-standby.md) A base backup confirmed commits in the standby's place
- [XF10](xf10-a-restored-table-with-skew.md) A DynamoDB backup from amid writes restored a busy route with nothing left
- [XF11](xf11-the-stack-could-not-use-a-restored-table.md) The AWS stack could not use a restored table, and left it with no backups
- [XG1](xg1-a-flipped-count-shortened-a-record.md) One flipped bit made a trusted record forget a write
- [XG2](xg2-flipped-orders-misplaced-a-record.md) A flipped bit in a worker's orders put its record on another shard
- [XG3](xg3-flipped-orders-trimmed-the-log.md) A flipped bit in a worker's orders deleted nine tenths of the log
- [XG4](xg4-a-spoilt-record-passed-for-whole.md) `safe-to destroy`, `backup` and `restore --check` took a spoilt record for a whole one
- [XG5](xg5-flipped-counts-condemned-sound-disks.md) Flips on one machine's link had three sound disks marked as lost
- [XG6](xg6-a-flipped-revision-froze-the-list.md) A flipped revision froze the list of machines
- [XG7](xg7-a-long-series-needed-too-many-files.md) A long series could not be restored under a limit of 1,024 open files
- [XG8](xg8-one-link-spoilt-two-records.md) With three replicas, one bad link sold a seat twice
- [Z10](z10-created-between-dumps.md) A route that is created between the dumps of two databases comes back stopped
- [Z11](z11-objects-from-before-a-restore.md) After a DynamoDB restore, a deleted route's older objects stay in S3
- [Z11](z11-fixed-by-noting-a-tables-origin.md) After a DynamoDB restore, a deleted route's older objects stayed in S3
- [Z75](z75-late-seeds-with-no-known-cause.md) A rejoin deposes a leader that replays, and other causes of late seeds

## Closed since `17bf798e`

K107, K114 and TG5 broke no promise, and are now limits of the design. The rest are fixed.

- [TB2](tb2-a-standby-without-fsync.md) A standby with `fsync = off` confirmed commits that a power cut lost
- [XA6](xa6-rows-that-vanish-from-postgresql.md) Rows vanished from one PostgreSQL database, and a seat was sold twice
- [K180](k180-a-resumed-function.md) A resumed function overwrites its later writes in DynamoDB
- [K181](k181-a-restarted-shard-forgets-its-sessions.md) A shard that restarts on PostgreSQL lets a resumed worker write
- [K182](k182-a-flip-in-a-statement.md) Bits that flip in a statement's text go unseen
- [UA3](ua3-a-leap-shortens-an-old-lease.md) A leap shortens a lease from before the upgrade
- [TC5](tc5-a-move-between-two-dumps.md) A record that moves between two databases' dumps is in neither
- [K117](k117-a-copy-of-another-history.md) A disk that returns loses its copy of an earlier list of routes
- [K114](k114-a-source-from-before-its-fork.md) A restore took a source back to before its fork
- [TG5](tg5-a-fork-at-an-old-path-refuses-old-offsets.md) A fork at a path from before the upgrade refuses its source's old offsets
- [UA2](ua2-a-source-refuses-its-forks-offsets.md) A fork's inherited offsets are refused by its source and siblings
- [K149](k149-an-outage-between-two-checks.md) An outage between two checks uses up part of a TTL
- [K107](k107-a-copy-at-the-same-path.md) A copy at the same path on another machine took the original's database
- [A](a-fault-with-no-victim.md) A fault was skipped if its one look at the routes fell in an election
- [FIRST](first-start-believes-the-clock.md) The first start on a log of 0.1.0 ended holds early
- [SEARCH](search-for-erased-text.md) The search for erased text missed one marker in fifty
- [SILENT](silent-links-in-tests.md) Tests could not silence a link on Linux 7.3
- [TZ3](tz3-one-of-three-full-shards-dies.md) Reads stopped when one of three full shards died
- [QG1](qg1-a-restore-onto-a-slow-disk.md) A restore failed on a disk that was slow
- [WB2](wb2-an-append-to-low-disks-waited.md) An append to low disks waited 10 s for its refusal
- [WB3](wb3-a-timer-waited-for-the-next-tick.md) A new leader's timer waited for the next tick
- [WG1](wg1-low-disks-were-blamed-for-any-refusal.md) Low disks were blamed for any refusal of a write
- [WG2](wg2-a-longer-grid-took-in-the-keepers.md) A longer grid took in the keepers
- [QL1](ql1-a-small-disk-took-no-write.md) A small disk took no write at all
- [QL2](ql2-low-disks-kept-sleepers-from-being-read.md) Low disks kept sleepers from being read
- [QL3](ql3-backups-held-up-a-pruning-in-a-bucket.md) Backups held up a pruning in a bucket
- [QL4](ql4-a-series-that-was-copied-between-a-bucket-and-a-folder.md) A series that was copied between a bucket and a folder lost backups
- [VA1](va1-a-url-taken-for-a-path.md) A backup to a URL reported success, and wrote a local folder
- [VA2](va2-retire-drops-sold-bookings.md) `mayfly retire` dropped paid bookings with no question
- [VA3](va3-status-pointed-to-accept-loss.md) `status` pointed to `accept-loss` where a program was too old
- [VA4](va4-links-in-the-archive.md) The release archive's manual linked to files that it lacked
- [VS1](vs1-a-second-crash-ended-a-streak.md) A shard that crashed as it started kept every route down beside one dead machine
- [VS2](vs2-trust-outlives-its-flag.md) Disks were trusted after `--trust-disks-after` had been taken from every machine
- [VS3](vs3-shards-crash-in-a-drain.md) Two shards that crashed in a drain kept routes down beside one dead machine
- [VS4](vs4-a-crash-at-a-backups-start.md) A shard that died as a backup began failed the whole backup
- [YA1](ya1-joined-machines-copy-a-flag-of-trust.md) Machines that joined kept a copy of `--trust-disks-after` after the flag had gone
- [YA2](ya2-a-longer-wait-for-trust-stuck.md) A longer wait for trust stayed after the machine with the shorter flag was back
- [YA3](ya3-one-clock-dated-a-restore.md) One machine's clock dated a restore, though the others were right
- [YB1](yb1-a-dump-missed-a-vanished-tail.md) A dump of PostgreSQL passed over newest rows that had vanished
- [YD1](yd1-a-formula-after-a-semicolon.md) A customer could put a formula in a manifest, after a semicolon
- [YD2](yd2-ended-holds-behind-a-leap.md) After a leap, many ended holds could stop a sailing's writes
- [YD3](yd3-an-alter-of-no-pool.md) An `alter` that named no pool succeeded
- [YE2](ye2-a-slab-kept-long-values.md) A slab kept a worker's last long values in memory
- [YG1](yg1-a-copier-mends.md) A keeper crashed as it filled a record whose disk had lost a value
- [YG2](yg2-a-needed-worker-was-held-back.md) A worker that a rejoin needed was held back as a spare
- [YG3](yg3-a-snapshots-pause-was-a-restart.md) A test's snapshot paused its machines for long enough to count as a restart
- [YC2](yc2-streams-with-a-ttl-kept-routes-from-waking.md) Streams with a TTL kept every route from waking
- [UB1](ub1-a-second-upgrade-is-refused.md) After the way back, a second upgrade serves nothing
- [UB3](ub3-a-restore-wants-a-healed-machine.md) On an outside store, a restore wants a machine that was dead and healed
- [TZ4](tz4-whole-crews-keep-the-catalog-out.md) At full launchers, routes that wait for the catalog keep it from its last worker
- [TZ2](tz2-an-empty-disk-at-full-launchers.md) At full launchers, a restart of the shards is late if one disk comes back empty
- [S19](s19-three-round-trips.md) A PostgreSQL that took 0.6 s for a round trip stopped its shard
- [YC1](yc1-a-leap-lengthens-later-leases.md) After the upgrade, a leap lengthens later leases and timers
- [RE4](re4-mixed-crews-serve-in-part.md) At full launchers beside a dead shard, mixed crews each served a part of their routes
- [VK1](vk1-departed-shards-count-against-a-keeper.md) Shards that had left made a keeper think itself cut off
- [QE1](qe1-one-machine-answered-for-two.md) A machine that had taken another's address answered for it as a witness
- [VP1](vp1-pods-trade-addresses.md) Pods that traded addresses never rejoined
- [VP2](vp2-a-proxy-acknowledges-for-the-dead.md) Behind a sidecar proxy, a replaced machine stayed shut out
- [VP3](vp3-one-missing-name-floods-dns.md) One missing name flooded the name servers
- [VP5](vp5-a-volumes-group.md) A volume's group locked Mayfly out of its secret
- [VP7](vp7-a-stop-cut-kept-connections.md) A clean stop cut calls on kept connections
- [VP10](vp10-watches-leak-tickers.md) Watches leaked tickers
- [VP4](vp4-a-joined-machine-at-a-new-address.md) A joined machine could not change its address
- [QK1](qk1-a-name-that-did-not-last.md) A machine named itself by a host name that did not last
- [QK2](qk2-a-clone-waited-for-its-original.md) A clone of a machine took its original's place at the first chance
- [QK3](qk3-a-lost-zone-kept-pods-out.md) While a zone was down, no pod could return to the other two
- [QK4](qk4-a-stop-cut-journeys.md) A clean stop hung up on a journey that was still waiting
- [VP8](vp8-the-old-releases-folder.md) Removing the old release's folder stopped every route
- [VP9](vp9-simple-protocol.md) A PostgreSQL URL with `simple_protocol` no longer worked
- [VP6](vp6-an-open-snapshot.md) An open PostgreSQL snapshot slowed every write, more and more
- [YF1](yf1-a-minority-stopped-a-shard.md) A minority stopped a shard, and two kinds of machine counted that should not
- [YF4](yf4-a-database-overtook-its-witnesses.md) A resumed database overtook its witnesses
- [ZB2](zb2-short-feed-calls-woke-sleepers.md) A feed of short calls woke sleeping routes
- [ZB3](zb3-a-refusal-threw-a-look-away.md) A feed told no expiries while some of its requests were refused
- [ZD1](zd1-the-poller-waited-for-an-intake.md) One call that waited for an intake held up all of a gateway's connections
- [ZD2](zd2-the-poller-yielded-after-each-batch.md) In an overload a gateway read its sockets too slowly, and was taken for dead
- [ZE1](ze1-a-frame-with-no-body.md) ZE1: a shard hung up on a frame without its body
- [ZF1](zf1-senders-took-their-receivers-places.md) Senders took the places that their receivers needed
- [ZH1](zh1-a-successor-that-is-needed-gets-no-place.md) At full launchers, a route stayed down while one of its workers lacked its node
- [ZH3](zh3-a-backlog-of-mail-drains-too-slowly.md) In one seed, a backlog of mail drained too slowly
- [ZI1](zi1-a-late-machines-tag-was-ignored.md) A late machine's tag was ignored, and a stand-in was judged by another disk's
- [ZJ1](zj1-a-reply-that-hung-stopped-its-route.md) A `Replied` or `Recheck` that hung, or ended its process, stopped its route
- [ZJ2](zj2-a-large-journey-missed-its-cancellation.md) A large journey never heard that a leg's sailing was cancelled
- [ZJ3](zj3-a-refused-hold-became-held.md) A hold was answered `leg_refused`, and its journey became held
- [ZJ4](zj4-a-recheck-read-more-than-a-call-may.md) A recheck read more than a call may, and never ran
- [ZJ5](zj5-an-accepted-loss-read-its-tables-one-by-one.md) An accepted loss read its route's tables one by one
- [ZJ6](zj6-a-limited-tokens-404-was-not-remembered.md) A limited token's write to an unknown journey was not remembered
- [ZJ7](zj7-a-leg-that-had-sailed-was-lost.md) A leg that had sailed was counted as lost
- [ZL3](zl3-nobody-covered-for-lost-launches.md) Nobody covered for a keeper whose launches were lost, if its listings were answered
- [ZL4](zl4-a-drain-waited-and-gave-no-reason.md) At full launchers, a drain waited and gave no reason
- [QA1](qa1-leaders-resigned-when-their-majority-died.md) Leaders resigned as soon as their majority died
- [QA2](qa2-a-paused-leaders-heir-had-to-ask-twice.md) A paused leader's heir had to ask twice
- [QA3](qa3-a442-was-back-for-two-seeds-in-three.md) A442 was back, for two seeds in three
- [QA4](qa4-hung-leaders-were-replaced-late.md) Hung leaders were replaced more slowly than a call could hang them
- [ZM1](zm1-a-searchs-reads-outlasted-it.md) A search's reads outlasted it
- [QC1](qc1-a-hiccup-moved-a-gateways-load.md) On a busy host, clients shunned healthy gateways and overloaded the rest
- [QC2](qc2-http2-waited-behind-http1.md) In an overload, an HTTP/2 connection waited behind thousands of HTTP/1.1 calls for each of its own
- [QC3](qc3-a-held-refusal-lost-its-body.md) In a flood, a held refusal could lose its body
- [QD1](qd1-one-bad-machine-held-up-every-call.md) Above twelve machines, one that was dead, hung or slow held up every store call
- [QD2](qd2-a-chief-that-keeps-pausing.md) A chief that kept pausing slowed every write
- [QB1](qb1-a-late-retirement-died-with-its-leaders.md) A worker that retired late died with its leaderships
- [QH1](qh1-a-checkpoint-thwarts-a-takeover.md) A checkpoint thwarted the takeover of a shard in a bucket
- [QN4](qn4-a-restart-forgot-that-the-bucket-had-gone-back.md) A restart forgot that the bucket had been seen to go back
- [QN1](qn1-a-shard-came-back-late-from-a-rival.md) A shard in a bucket came back up to 6 s after its rival had stopped
- [QN2](qn2-damage-in-a-bucket-stopped-a-machine.md) One damaged object in a bucket stopped a whole machine
- [QN3](qn3-one-lost-answer-stalled-a-takeover.md) One lost answer held up a shard's start in a bucket for 20 s
- [QF4](qf4-ready-before-its-name-was-known.md) A pod was ready before the other machines knew its name
- [QI1](qi1-a-lapsed-holds-end-was-forgotten.md) A list gave a lapsed hold's end by leaps that had been forgotten
- [QM1](qm1-a-stop-cut-a-journeys-call.md) A gateway's stop cut a journey's call between its steps
- [QM2](qm2-one-long-replay-held-up-the-rest.md) One long replay held up all of its worker's other routes
- [QO1](qo1-a-stutter-cost-a-machine-its-time.md) A machine that stuttered lost its time in every census
- [QO2](qo2-a-long-name-was-judged-again.md) Two bytes of an HTTP/2 header cost 4 kB of work
- [QO3](qo3-a-vote-did-not-wait-for-a-slow-link.md) A vote no longer waited for a machine with a slow link
- [WE1, WE2, WE3](we1-a-restore-missed-its-kin.md) A restore was founded beside a cluster that it could have found
- [WD1](wd1-a-new-consumer-held-up-customers.md) A new consumer of the feed took customers' p99 to 200 ms
- [WD2](wd2-a-test-emptied-an-intake-twice.md) A test of the gateway could hang
- [QM3](qm3-a-lone-survivor-led-everything.md) When four workers of five died, the fifth replayed and led nearly every route
- [QI2](qi2-mayhem-timed-a-pause-as-a-recovery.md) `chaos` counted a pause that was still going on as a late recovery
- [WC1](wc1-positions-as-windows-saves-them.md) `mayfly feed --after` refused a file as Windows saves it
- [WC2](wc2-the-ferry-page-failed-as-typed.md) The ferry line's page failed at its first command
- [WC3](wc3-a-feed-under-the-wrong-name.md) A feed under the wrong name was silent, or said that living routes were deleted
- [WC4](wc4-the-feed-command-hid-pools.md) `mayfly feed` left out what a booking takes of the pools
- [WC5](wc5-a-manifest-steered-the-terminal.md) A customer's name could steer the terminal that showed a manifest
- [WC6](wc6-javascript-lost-a-map.md) The TypeScript client dropped a `Map`, or an invalid `Date`
- [WC7](wc7-a-flag-was-called-unknown.md) A cluster file's `machine` or `zone` was called an unknown setting
- [FL1](fl1-a-flood-came-back-as-a-worse-one.md) A flood's held refusals came back as a second flood
- [WY1](wy1-a-shard-waited-for-one-new-connection.md) A whole shard waited while one call connected to PostgreSQL
- [WY2](wy2-a-read-took-two-round-trips.md) On PostgreSQL, a route's read waits for other routes' writes (kept, as the price of a protection)
- [WA1](wa1-a-detach-on-a-cancelled-sailing.md) A detach on a cancelled sailing was logged as done, and was not
- [WA2](wa2-a-dead-shard-kept-the-list-from-the-keepers.md) After a power cut, a dead shard kept the list of routes from the keepers
- [WF1](wf1-a-lost-zone-held-up-claims-and-votes.md) A lost zone held up claims and votes for seconds
- [WF2](wf2-a-chief-that-paused-with-its-zone.md) A chief that kept pausing with its zone was left late
- [WH1](wh1-a-copy-restored-in-place-missed-its-original.md) A copy that was restored in place sold beside its original
- [WH2](wh2-the-debt-of-canvasses-overflowed.md) The debt of canvasses overflowed in the largest clusters

## Since `3f2eb2aa`

- [BC6](bc6-a-write-was-answered-before-its-replies-were-saved.md) A write was answered before its replies were saved
- [BC4](bc4-a-retry-waited-for-a-replied-that-panics.md) The retry of an answered write got 504 while its `Replied` panicked
- [BE1, BE6, BE12](be1-the-log-ended-early.md) Readers guessed where the log ends, and whether it had gone back
- [BE5, BE9](be9-a-long-run-stopped-the-log.md) Calls for the log timed out on what it leaves out
- [BD2](bd2-a-feeds-end-was-taken-for-the-logs.md) Beside a feed, a sleeping route's log gave a false empty page
- [BN1](bn1-a-sale-after-a-cancellation-was-partial.md) A sale that began after a cancellation's answer was sold in part
- [BC10](bc10-a-held-change-outlived-its-kept-leg.md) A held change outlived the cancellation of a leg that it kept
- [BC8](bc8-a-recheck-over-a-limit-was-dropped.md) A `Recheck` that broke a limit was dropped, and the bank lost money
- [BC5](bc5-an-alarm-outlived-its-scope.md) An alarm outlived its scope
- [BF1, K201, CC4](k201-init-missed-the-old-cluster.md) A restore was founded beside an old cluster that it had not found
- [BF8, K217](bf8-an-old-dry-run-covered-a-later-loss.md) `accept-loss --yes` accepted a loss that was never shown
- [K202](k202-no-loss-was-said-too-soon.md) "There is no loss to accept." where a test expected one
- [BF3](bf3-a-restore-shortened-the-retention.md) A restore on several machines shortened a single machine's `log-retention`
- [K222](k222-an-old-copy-of-the-trust-flag.md) A machine that had joined under an earlier release kept its copy of `--trust-disks-after`
- [CC3](cc3-init-amid-a-restore-of-all.md) `init` founded a cluster while machines were still being restored
- [BF7](bf7-restores-collided-in-one-database.md) Restores into one PostgreSQL database failed with "duplicate key"
- [BF11](bf11-a-restore-tripped-on-uptime-json.md) `restore --all` refused a file that the waiting `up` had written
- [BK7](bk7-the-restore-steps-needed-root.md) The manual's restore failed for the user whom it named
- [BF2](bf2-a-series-stalled-after-a-restart.md) After a full restart, a series took no backup for over a minute
- [BG1](bg1-a-late-put-spoilt-a-pruned-series.md) One upload that landed late left a series with no backup that restores
- [BG2](bg2-empty-listings-pruned-a-needed-backup.md) Two empty listings made a pruning erase a backup that the latest needs
- [BG3](bg3-a-pause-filled-a-narrow-link-for-good.md) After a pause of the bucket, the shards filled a narrow link for good
- [BG4](bg4-an-empty-200-crashed-the-backups.md) An answer of 200 with no result crashed the backups
- [BG5](bg5-a-drained-shard-kept-its-objects.md) A drained machine's objects kept erased details for good
- [BG6](bg6-a-restart-never-ended-on-a-narrow-link.md) After a restart, the shards never started on a narrow link
- [BG7 and BF9](bg7-a-series-kept-unfinished-uploads.md) A series kept the uploads of a backup that was killed
- [BG8](bg8-dead-http2-connections-stopped-bookings.md) Over HTTP/2, a connection that died in silence stopped every route
- [BG9](bg9-the-right-objects-counted-as-old.md) Shards stayed down after the right objects were put back
- [BK1 and BK2](bk1-a-renewed-key-was-never-read.md) A renewed key stopped a cluster on a bucket, and its backups
- [BK5](bk5-no-backup-to-a-locked-bucket.md) No backup could be written to a bucket with Object Lock
- [CC7](cc7-a-leap-just-under-keep-emptied-a-series.md) A leap of the clock by just under `--keep` emptied a series
- [K218](k218-a-hosts-folder-became-a-local-one.md) `mayfly backup host:backups` wrote a local folder
- [K244, in part](k244-a-bucket-that-failed-at-a-start.md) A bucket that failed at the start ended `up`, or `backup --every`
- [K143, in part](k143-a-series-whose-backups-failed-was-not-pruned.md) A series whose backups failed was never pruned
- [BD1](bd1-a-resumed-listing-outgrew-a-letter.md) A consumer that resumed amid its listing got nothing more
- [BD3, BM1](bd3-a-cancellation-stopped-the-feed.md) One cancellation stopped a route's feed for good
- [BD4](bd4-the-expiries-of-a-rush-came-late.md) The expiries of a rush came up to 9 s late
- [BD6, BE11](bd6-a-slow-consumer-never-passed-a-cancellation.md) A slow consumer never got past a large cancellation
- [BD7](bd7-a-short-wake-told-no-expiry.md) A short wake passed without its expiries
- [BM2, BM3](bm2-a-page-did-not-count-what-it-read.md) A feed stopped at large items, or behind large commands
- [BM4](bm4-a-feed-read-old-commands-as-the-new-version.md) After an upgrade, a consumer got values that never were
- [BM5](bm5-a-feed-kept-what-a-divergence-changed.md) After an accepted divergence, a consumer kept what the route no longer had
- [BM6](bm6-a-panic-at-a-lapse-was-silent.md) A panic in `Items` at a lapse was silent
- [BM7](bm7-a-feed-retired-a-living-scope.md) The feed said `retired` twice, and first while the scope lived
- [BM9](bm9-a-new-consumer-got-sales-refused.md) A new consumer got a third of a route's sales refused
- [BL2](bl2-a-crowd-of-feeds-passed-the-limit.md) Feeds that called together all passed the gateway's limit
- [BL4](bl4-open-feeds-kept-the-room-for-bodies.md) Open feeds kept the room that appends need
- [K262](k262-many-put-off-holds-reset-a-consumer.md) Many holds that a leap had put off reset a consumer
- [BM8](bm8-the-live-page-held-seats-anywhere.md) Under `--demo`, the admin token could hold every seat of a real sailing
- [K270](k270-workers-inherited-the-stores-credentials.md) Workers inherited the stores' credentials
- [BK3](bk3-a-zone-counted-as-utc.md) In the image, any time zone counted as UTC
- [BK4](bk4-a-skipped-hour.md) When the clocks went forward, a search put a sailing on the wrong day
- [BK8](bk8-the-feed-printed-no-departures.md) `mayfly feed` showed no pools or departures
- [BK10](bk10-go-get-left-the-client-unbuildable.md) After the manual's `go get`, the Ferrybook client did not build
- [CC1](cc1-a-fix-changed-what-version-3-does.md) A fix changed what the ledger's version 3 does
- [BC1](bc1-a-fatal-message-stopped-its-group.md) One message that hung, or ended its process, stopped its group for good
- [BC3](bc3-a-fatal-message-had-all-others-refused.md) One fatal message had every other write to its group refused
- [BC11](bc11-silent-receivers-had-other-writes-refused.md) Silent receivers had writes to healthy ones refused
- [CC2](cc2-journeys-stopped-after-a-restore.md) Journeys stopped while a restore's rechecks ran
- [BE3, BE7, BE11](be7-an-answer-that-was-arriving-was-given-up.md) The clients gave up on answers that were on their way
- [BE2, BJ5](be2-a-slow-watcher-got-old-maps.md) The TypeScript client gave old maps, and waited 12 s for a dead gateway
- [BJ5](bj5-a-machine-that-restarted-said-nothing.md) Calls waited 12 s for a gateway whose machine had restarted
- [FL2](fl2-handshakes-fed-themselves.md) With TLS, new connections took the time that would have made them needless
- [BE8](be8-a-write-that-took-effect-was-called-refused.md) A write that had taken effect was called refused
- [BD8, BD9, BE10](bd9-three-small-breaks.md) A list's tag, a null in `take`, and a long search
- [CB1, CB5](cb5-the-streams-commands-gave-up.md) `mayfly append` and `mayfly tail` gave up beside dead gateways, and on a slow link
- [K276](k276-a-month-in-another-language.md) A manifest did not mark a date that begins with a month in another language
- [BF10 and BB4](bf10-safe-to-counted-a-witness-that-could-not-save.md) `safe-to stop` counted a witness that could not save
- [BF4, BF5 and BF6](bf4-nearly-full-disks-counted-as-having-room.md) Disks that took no data counted as having room
- [WE4](we4-a-first-message-waits-for-a-keeper.md) A worker's first message to a route waited for a keeper
- [K204 and K205](k204-a-buckets-last-second-was-unwitnessed.md) A bucket could lose its last second unseen
- [K215, BE4](k215-retire-decided-by-a-read.md) `retire` and `cancel` decided by a read
- [CB4](cb4-the-feed-refused-its-own-positions.md) After a reboot, the feed refused its own positions
- [BL1](bl1-own-writes-filled-a-disk-for-good.md) A cluster's own writes filled its disk, and it never got the room back
- [K259](k259-the-charts-test-on-busy-cores.md) The chart's loss of two pods has long gaps on busy cores (open, as part of QO4)
- [BD10, BD5, BL3](bd10-expired-holds-were-walked-by-every-call.md) Expired holds were walked by every call
- [CB2](cb2-a-ttl-ran-with-no-gateway.md) A TTL ran down while no gateway reached its stream
- [CA3](ca3-a-gateways-clock-failed-appends.md) A wrong clock under a gateway failed appends
- [CB6](cb6-a-source-refused-its-forks-offset.md) A source refused the offset of a fork that was made within an append
- [CB7](cb7-a-feed-slept-through-a-move.md) A feed was deaf for 10 s after sleep was turned off
- [BC9](bc9-alarms-took-every-place.md) Routes with alarms took every place
- [CE1](ce1-cancellations-held-every-place.md) Cancellations held every place, so their homes never woke
- [CE2](ce2-a-harmless-message-was-blamed.md) Three quick deaths of a leader put a harmless message off (open, in part)
- [CE3](ce3-a-failed-reply-was-blamed-for-leaders.md) After three changes of leader, the retry of an answered write got 504 again
- [CE4](ce4-a-sale-waits-for-the-rechecks.md) After a restore, a sale waits for nearly all the rechecks (open)
- [BC12](bc12-homes-and-legs-waited-for-each-other.md) Homes and their legs' routes waited for each other's places
- [K213](k213-a-deleted-route-leaves-a-sale-partial.md) A journey was sold in part if a leg's route had been deleted
- [QM4](qm4-a-harmless-call-is-barred.md) A harmless call was held back after leaders had died beside it
- [K280](k280-tests-that-pass-by-their-seeds.md) Stories passed by their seeds' luck, and hid four bugs
- [K280](k280-stories-of-sleep-passed-by-luck.md) Stories of sleep passed by their seeds' luck, and a timer hid an outage
- [CD2](cd2-an-erased-shard-counted-as-behind.md) After a drain, a cluster in a bucket could not be restored in place
- [CD4](cd4-another-clusters-series-was-pruned.md) `backup --every` pruned another cluster's series before it refused it
- [CF3](cf3-two-waits-outlasted-the-launcher.md) Beside many silent machines, no worker started
- [CH1, CH2](ch1-another-path-hid-a-restore-that-had-moved.md) Another `--data` path hid a restore that had moved, and both sold (CH2 is open)
- [CI1](ci1-a-stopped-test-cluster-lost-its-port.md) A test's cluster lost its port between a stop and a restart
- [DA1](da1-a-shard-that-fell-behind-stayed-behind.md) A shard that had fallen behind stayed behind
- [BJ2](bj2-a-zones-return-stopped-routes.md) A zone that left or returned stopped routes for seconds
- [BJ4](bj4-slow-votes-spoiled-elections.md) Slow votes spoiled elections
- [CE5](ce5-a-false-alarm-of-a-reverted-volume.md) A shard logs that its volume has been reverted, and it has not
- [BJ1](bj1-a-power-cut-at-the-peak.md) After a power cut at the peak, routes took 8 to 9 s (fixed in part)
- [BA1](ba1-a-shards-restart-stopped-slow-routes.md) One shard's restart stopped the routes of a slow state machine
- [BH3, K250](bh3-late-beside-dead-machines.md) A restart beside dead machines is late (open)
- [DA2](da2-an-overload-hid-a-machine-whose-datagrams-had-stopped.md) An overload hid a machine whose datagrams had just stopped
- [CI2](ci2-a-late-beat-failed-another-request.md) A lock's late beat failed another request, in a test
- [DA3](da3-a-place-went-to-the-wrong-slot.md) At full launchers, the spare places were held by workers that no route waited for
- [DB1](db1-a-slow-network-passed-for-an-overload.md) A slow network passed for an overload, for good
- [DB2](db2-lost-datagrams-fed-the-slack.md) Lost datagrams fed the slack, though none was late
- [DB3](db3-blocked-datagrams-stopped-routes-for-ten-seconds.md) Under any slack, a firewall that dropped datagrams stopped every route for ten seconds
- [DB4](db4-an-askers-pause-used-up-a-machines-time.md) An asker's pause used up the time of a machine that knew better
- [DD2](dd2-favoured-sailings-shut-out-quiet-ones.md) Favoured sailings shut out a route's quiet ones
- [DD1](dd1-a-watcher-that-was-behind-raised-a-false-alarm.md) A watcher that was behind raised a false alarm
- [DD3](dd3-a-refused-key-releases-a-journey.md) A sale with a used key releases its journey (open)
- [DC2, DC3](dc2-rejoins-in-line-are-late-when-needed.md) Rejoins that wait in line are late when they are needed (open)
- [DD4](dd4-a-proxy-held-a-dead-handshake.md) Behind sidecar proxies, routes returned 8 s after hung machines were reset (open with TLS)
