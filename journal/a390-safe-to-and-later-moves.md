# A390. `safe-to` does not foresee later moves

**Found** by [reading the code](attack-on-moves.md). Two machines may be called safe to stop together, and a move then give one route a record on both.

**Cause.** The answer reserves nothing, and the planner never hears of it. One machine alone stays safe, since a move never puts more of a route's records on one machine.

**Considered.** Refusing while any record moves would not cover moves that begin later. A reservation needs a place in the catalog, and an end. Neither was built.

**Test.** `admin.TestTwoMachinesThatAreSafeToStopStaySoWhileRecordsMove` is expected to fail. It weighs one question before and after such a move, and runs no planner.
