# ST3. A reload between a write's check and its commit was missed

A model tester turned `synchronous_commit` off by a reload while writes were under way, and cut the power. An acknowledged hold was gone, and its seat was sold again.

**Cause.** The settings were checked in the statement, and PostgreSQL applies a reload before each message, so also before the commit. Only with a standby was there a look after the commit.

**Fix.** Each transaction pins `synchronous_commit`. `fsync` and `full_page_writes` cannot be pinned, so every commit is followed by a look at `pg_conf_load_time()`, and a call that has met a reload has an unknown outcome.
The transaction now has its own `BEGIN` and `COMMIT`, so that the look rides in the same round trip. A second trip would have halved the latency that a server may have.

**Cost.** Three more short statements in each call, and a repeat of the calls that meet a reload.
Nothing can protect *earlier* commits from `fsync = off`, under which a checkpoint may drop their log.

**Test.** `postgres.TestAReloadDuringAWriteIsNotMissed`.
