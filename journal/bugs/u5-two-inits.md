# U5. Two `init` founded two clusters, and no machine ever started

**Showed.** With a dead link between two seeds, two calls of `init` both printed `Founded cluster`. The other three seeds saw a tie, and waited for good.

**Found by** the first search of `52f117e`.

**Cause.** The first seed *that answered* decided, and two callers need not see the same one.

**Fix.** Founding [needs every seed](a7-init-on-empty-seeds.md), and the first in the file decides.

**Cost.** That of A7.

**Test.** `instance.TestASeedThatCannotReachTheFirstDoesNotDecideInItsPlace`.
