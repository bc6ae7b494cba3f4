# UA1. A library client that could not reach the shards could not `Create`

**Found by** a model tester, on real processes, behind a firewall that let the client reach only the mailbox servers. Each `Create` waited until its context ended, even for a group that was there.

**Cause.** [K113](k113-a-backup-lacked-a-new-route.md)'s second fix. A creation is confirmed once the shards' copies list it, and the client wrote those itself.

**Fix.** If that takes a second, it also [asks the keepers by mail](../../internal/catalog/proxy.go) to do the same, and takes the first success. Once a keeper has been the quicker, it asks at once. The tester's three calls took 1.03, 1.58 and 0.02 s.

| option | why not |
|---|---|
| Confirm after a timeout | A backup could lack the group again. |
| Ask only the keepers | Every client's `Create` would then need one. |
| Publish before a group goes live, and wait for that | It changes the making of every route, and would wait for all of the group's shards. |

**Cost.** A keeper that has been asked holds a second copy of the list. Such a client's `Create` needs a keeper.

**Test.** `e2e.TestALibraryClientCreatesAGroupThoughItCannotReachTheShards`.
