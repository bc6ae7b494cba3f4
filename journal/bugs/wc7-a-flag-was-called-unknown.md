# WC7. A cluster file's `machine` or `zone` was called an unknown setting

**Showed.** `machine = "db1"` under `[settings]` got `unknown setting "machine": [settings] takes the flags of mayfly up`. It is such a flag, and the manual said that any would do.

**Found by** a model tester, who used the unreleased 0.4.0 as a newcomer would.

**Cause.** The five flags that cannot be shared had the message of a misspelt one.

**Fix.** The refusal says where each belongs, and the manual lists them.

**Test.** Two rows in `e2e/mistakes_test.go`.
