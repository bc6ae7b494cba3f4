# A8. `failover=accept-loss` also ignored a restore that the witnesses had seen

**Showed.** With that URL, which the documents suggest for a failover manager that loses nothing, `pg_restore` in place lost 189 holds in silence.

**Found by** the first search of `52f117e`.

**Cause.** A store with that URL was never marked as behind.

**Fix.** The exception has gone.

**Cost.** A failover that has lost something now stops the routes until an operator runs `mayfly accept-loss`.

**Test.** `progress.TestAFailoverURLDoesNotExcuseARestore`.
