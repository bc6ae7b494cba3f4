# UA4. A public method was renamed, with no gain for users

**Found by** a model tester, who compared `go doc -all` of every public package with that of `6a125c19`. A program that called `dynamo.Store.SweepErasedEvery` no longer compiled.

**Cause.** The method was renamed when it began to sweep idle partitions too.

**Fix.** It has its old name, and keeps its wider job. The new name was never released. It cost nothing.

**Test.** `store/dynamo/erase_test.go` calls it by that name.
