# Accidents around restores and successions

Once restores made new clusters, and accepted losses new groups, real processes on embedded disks were put through accidents
that no test had. One client a route held and sold seats throughout, and its record was checked against the logs.

## A killed restore could not be repeated

`mayfly restore BACKUP` was killed after 30 to 150 ms. The next run answered "run it again", as did every later one: it read the
folder's card for defaults, and an unfinished folder has no readable card. The existing test called the package, not the command.
The command now takes no defaults from such a folder, and `TestARestoreThatIsKilledIsRepeated` kills the program itself.

## A second restore in place parted the machines for good

Six machines of cluster P were stopped, five were restored in place, and `init` drew Q. The founding waited for the sixth. The operator then began
again on all six. Five were now restored from Q, and one from P. No `--cluster-id` was accepted by both, so the sixth
disk could never join, and with one replica it held whole routes.

- **Cards that list their ancestors** would let the sixth machine in. That is a lineage again, in the seeds' rule and in every shard's check.
- **Letting `--cluster-id` overrule an unfounded stamp** is one line, but two commands would then pass any disk into any cluster.
- **Going back to P by itself** needs every machine to know that Q never served, and only the first seed does.
- **Refusing** won. A restored machine's card says that it has yet to see the new catalog open, and until then a restore in place changes
  nothing there. The catalog opens only once every shard has the new ID, so afterwards all have one origin.

Only the last was built. If the first seed's folder is lost during the founding, the catalog never opens, and `--cluster-id Q` on every machine goes on
(`TestAFoundingThatHasLostItsFirstSeedIsReplaced`).

## A backup passed over a route in a succession

A backup judged only live groups. A revert waited for the route's only shard, the backup was called whole without that shard, and the
restored cluster finished the succession from nothing: 41 acknowledged writes were missing, and the route served.
A succession needs all its shards, so its backup now does too. A majority would not do, since after a loss one record may have the only good log.

## A succession excused any later loss

The restore above showed a wider fault. A keeper chose the best log that it could see, whenever it got to it. So a reboot without a volume, between the operator's
command and the end of the copy, had the route serve a shorter log or an empty one, and nobody was asked. That was by design, and the design was too generous: before successions, an acceptance
ended with its command.

The order now carries the end of the log that the command found, and the catalog refuses a choice that ends earlier. The route waits, and goes on by itself when the
disk returns. `accept-loss` lists it as a new loss, and accepting that replaces the order. Both ways were run, the second on a restored `--partial` backup.

- Not choosing again when a source vanishes would need no new field. But it leaves the time before the first choice, which lasts as long as any shard or every keeper is down.
- Pinning the log's digest would also refuse a better log, from a real disk that returns meanwhile.
- `accept-loss` judges such a route with the keeper's own function. A survey gives up looking for lost tables after ten seconds, so it could show a log that no keeper takes, and leave no way on.

## Z49 outlived the upgrade

`cb00b65` accepted the loss of five unmounted disks. After the upgrade they were mounted in turn, `/healthz` stayed at 200, and all 148 real writes
were gone from the routes. With the list of routes remembered, the real records were overwritten too. Mounted all at once, they stopped the cluster, and could be had back.

Nothing on a disk says that an older program accepted its loss. But its count shows that no newer program has used it, and the witnesses show that
another disk has since had all the shard's records. Such a disk is now refused, and no record on it is marked. A restore in place takes it.

- Giving every upgraded cluster a new ID would close this too, but would cost every user an `init` and every shard at the upgrade.
- The first idea was to refuse after any stand-in. That would have locked out the only record of a route with one replica, which an empty stand-in never replaces.

That rule asked the wrong question. It missed an acceptance after which the stand-in never had all its records, as when some other route stayed stopped.
And it refused a disk that only this release had replaced, though this release's acceptances overwrite nothing. What matters is which release ran the stand-in.
So a run now notes the folder's format, and a disk is refused if it would give up any record after a stand-in's run that has no such note.
`TestADiskThatAnOlderProgramReplacedGivesUpNoRecord` has each case.

The price is that a disk which `cb00b65` replaced must be emptied by hand, or restored in place, even if no loss was ever accepted.

## `accept-loss` answered during a founding

Until the new catalog opens, the copies of the list are its origin's, and count for nothing. So `accept-loss --all` said that there was no loss, and
before the catalog had records, that the catalog was lost. The first showed as a failure of `TestThreeMachinesThatAreRolledBackAreBehind` on busy cores.
It now says that the cluster is still being founded. Reading the other caller of the copies showed the same fault there: a shard was told that no route needed its disk.

## An unmounted disk and a restore in place

The restore succeeds, since the disk may be gone, and the new cluster refuses that disk for good. Nothing said so. The command now
names each empty folder, while mounting the disk and repeating it still helps.

## An acceptance that the older program left unfinished

The upgrade does not refuse one. `cb00b65` was killed at various moments of `accept-loss`, for the catalog and for routes, on one machine and on six.
Each time the routes stayed stopped, one more `accept-loss` let them go on, and no write of the surviving logs was missing. So no refusal was added.
The kills were timed, not placed, so some step may have been missed.
