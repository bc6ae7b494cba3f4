# VP8. Removing the old release's folder stopped every route

**Showed.** `up` ran as `current/mayfly`. The link was switched to the same programs, and the old folder removed. Routes stopped within one `--lifetime`.

**Found by** a model tester, from what other systems' operators have met.

**Cause.** `up` kept its own resolved path, for its workers and its servers.

**Fix.** The worker program is found by the path as invoked, if that leads to the same file. Servers restart from the running image, so they are always of `up`'s own release.

**Test.** `e2e.TestTheOldReleasesFolderMayBeRemoved`.
