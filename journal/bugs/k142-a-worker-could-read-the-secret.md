# K142. A worker could read the cluster's secret and the token files

**Showed.** A worker program that was a shell script printed the digests of all three.

**Found by** a reading of the manual, which admitted it. A model tester showed it.

**Cause.** The sandbox handled only the rights to change files.

**Fix.** It handles reading too. Landlock can only allow, so it allows all that lies beside the way to each secret file and the data folder. Its rules hold files and not names, so a program that is replaced beside a secret would no longer start. A forking thread therefore hands over to a new one when a folder on those ways has changed. A running worker cannot be given new rules. If `/etc/hosts` or `/etc/resolv.conf` is replaced under it and a lookup then fails, it ends.

A mount over each secret was the other choice. That needs user namespaces, which many systems deny, and is undone when a token file is replaced.

The rest of this entry was the tokens of library clients, and those that a stopped machine's ports were sent. [A decision](../decisions/own-tokens.md) has their fixes, why a worker stays trusted, and the case that is open.

**Cost.** A few `stat` calls for each worker's start, and a new thread after each such change. A worker program can read nothing of its own from the data folder.

**Test.** `e2e.TestAWorkerCanReadNoSecret` and `resolve.TestAProcessIsBlindedOnlyByAFailureAfterALoss`. For the rest, `e2e.TestALibraryClientsTokenChangesNoRecord` and `remote.TestWhoeverHasAShardsPortIsSentNoToken`, which used to be expected to fail, and the guards in `list_proofs_test.go`.
