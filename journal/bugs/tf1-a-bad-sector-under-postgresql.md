# TF1. A bad sector in one of five databases stopped a route

A model tester had reads of one page fail with EIO. The route stayed down, as in XA5. With a table's file missing, `up` exited.

**Cause.** Only PostgreSQL's two codes for corruption counted as damage.

**Fix.** So do `io_error` and `undefined_file`, if they come from the server's code for the files of relations. A missing library gives the same code, and no refill would mend it.

**Cost.** An EIO that would have passed also causes a refill, once the records can be spared. An `internal_error`, which damage can give without data checksums, still does not count.

**Test.** `postgres.TestATableWhoseFileCannotBeReadIsDamaged`.
