# C13. A server that crashed was not restarted while nobody read the log

**Showed.** With the pipe of `up`'s standard error full, a shard was sent SIGQUIT. Five seconds later it had not ended, so nothing had restarted it. `up` itself did not end either.

**Found by:** not recorded.

**Cause.** The Go runtime writes its report of a crash straight to the pipe, and so does a worker program that prints by itself. [C11](c11-a-log-that-nobody-reads.md)'s writer saw neither.

**Fix.** `up` gives each server a [pipe of its own](../../internal/base/logs/direct.go), which a launcher's workers share. It always reads that, and passes the lines to C11's writer. If the log is a plain file, they write to it as before.
`up`'s own standard error, if it is a pipe, a socket or a terminal, is set to fail when it is full or stopped. The runtime then goes on, and C11's writer tries again.

**Cost.** Unless the log is a file, each line passes through `up`, and those on their way are lost if it is killed. A report of a crash is cut short while the log is not read. While `up` is paused, a worker program that prints by itself waits once its launcher's pipe is full.

**Test.** `e2e.TestAServerThatCrashesIsRestartedWhileNobodyReadsTheLog` and `e2e.TestUpEndsWhenItCrashesWhileNobodyReadsTheLog`, with `logs.TestACrashDoesNotWaitForASocket` and `TestACrashDoesNotWaitForATerminal`.
