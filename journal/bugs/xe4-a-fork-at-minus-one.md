# XE4. A fork at `-1` of a trimmed stream got 410

**Found by** a model tester, on real processes. A read from `-1` worked.

**Cause.** For a fork, `-1` became the offset of all zeros.

**Fix.** It is the first offset that is kept. The fork remembers that it was asked for so, and a repeat matches after further trims.

**Cost.** None.

**Tests.** `TestAForkAtMinusOneBeginsAtTheFirstThatIsKept`.
