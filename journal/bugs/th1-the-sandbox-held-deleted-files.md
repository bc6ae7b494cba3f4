# TH1. The workers' sandbox kept a deleted file's room

**Found by** a model tester, on real processes. K142's fix had caused it.

**Showed.** A large file beside the data folder had filled the disk. After its deletion the shards stayed down for one `--lifetime`.

**Cause.** Landlock can only allow, so the sandbox has a rule for every entry beside the way to a hidden path. A rule holds its inode.

**Fix.** A file of over 16 MiB gets no rule, unless it is a program.

**Left.** A file that grows after the rule is made, such as a log, is [K155](k155-the-sandbox-holds-a-deleted-file.md).

**Test.** `sandbox.TestAVeilHoldsNoLargeFileThatMayBeDeletedToMakeRoom`.
