# C13. A server that crashes is not restarted while nobody reads the log

**Open.** It is a [known issue](../README.md#known-issues).

**Showed.** With the pipe of `up`'s standard error full, a shard was sent SIGQUIT. Five seconds later it had not ended, so nothing had restarted it.

**Cause.** The Go runtime writes its report of a crash straight to the pipe, and so does a worker program that prints by itself. [C11](c11-a-log-that-nobody-reads.md)'s writer sees neither.

**Fix.** None, and none was tried. `up` could give its servers a pipe of its own and pass their lines on. Their last lines would then die with `up`, and its own report would still wait.

**Cost.** Until the log is read, the server counts as one that hangs.

**Test.** `e2e.TestAServerThatCrashesIsRestartedWhileNobodyReadsTheLog` is expected to fail.
