# CL9. The commands read a number with a leading zero as octal

**Showed.** `mayfly open --seats 0100` made 64 seats.

**Found by** a model tester.

**Cause.** pflag reads whole numbers as Go's source has them.

**Fix.** One pass over the whole tree of commands makes every number decimal, in the cluster file too. Hexadecimal, underscores, `NaN` and `inf` are refused. `restore` now reads a cluster file's numbers and durations as `up` does.

**Cost.** A seed that is typed in hexadecimal must be given in decimal.

**Test.** `TestEveryNumberIsReadAsDecimal` in `cmd/mayfly`, which tries every flag of every command.
