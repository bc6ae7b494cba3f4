# C11. Nothing was mended while the log was not read

**Showed.** With the pipe of `up`'s standard error full, a shard that was killed was not restarted. Once the supervisor no longer waited, a route whose workers were killed, with the log at `debug`,
still took no write in a minute.

**Found by** the first search of `52f117e`.

**Cause.** `up`, its servers and their workers share that pipe, and wrote to it from the goroutines that do their work.

**Fix.** They write through [`logs`](../../internal/base/logs/logs.go). It waits 200 ms for a line, so that one is as a rule out before its process ends. While the reader is behind it waits for none:
it keeps 256 KB, drops the rest, and later says how many lines that was.

**Cost.** Lines are lost while the log is not read. Two things still wrote directly, and waited: see [C13](c13-a-crash-report-waits-for-the-log.md). A first form could lose a process's last line: see [C14](c14-a-last-line-lost.md).

**Test.** `e2e.TestTheClusterMendsItselfWhileNobodyReadsItsLog`, and the tests of `logs`.
