# BK10. After the manual's `go get`, a program that imports the Ferrybook client did not build

**Found by** a model tester, in a new module: "missing go.sum entry".

**Cause.** `go get` fetches what the named package imports. The client imports a module that the library does not.

**Fix.** The page names both packages.

**Test.** `e2e.TestTheManualGetsEachPackageThatItOffers`.
