# WC2. The ferry line's page failed at its first command

**Showed.** After `make run`, which the page asks for, `open route-1 morning` got `sailing_exists`, and the family's hold `no_such_pool`. The page then cancelled and retired the sailing that the README's `curl` needs.

**Found by** a model tester, who used the unreleased 0.4.0 as a newcomer would.

**Cause.** `make run` opens `morning` itself, with no pools. The commands were tested, but not the page.

**Fix.** The page has a sailing of its own.

**Test.** `TestTheFerryLinesDayCanBeTypedAsItIsWritten` in `e2e` takes the commands from the page, and runs them after `--demo`.
