# A1. A replaced seed and its successor both ran one shard

**Showed.** A seed crashed and was replaced under another name. It rebooted when the new file had reached two of the other four. Both machines then ran the shard for good,
and one partition gave a route two leaders: 312 holds were lost, and their seats sold again.

**Found by** the first search of `52f117e`.

**Cause.** Each counted its own word, and so had three seeds of five.

**Fix.** A seed leaves when two of the other four object, and hears them all before it starts. Both machines then stay out until a third file agrees.
We did not demand three of the other four, since no seed could then start while two are dead. If the two objectors are out of reach, the old machine does start. But its successor
has refilled from three others, so by our reading a witness on the old machine's side has heard of it, and [the old disk is behind](a2-lease.md).

**Cost.** Two seeds that restart with a wrong file now stop every route, where they stopped two of four: the three with the right file leave. That ends when the files are mended.

**Test.** `instance.TestASeedAndItsSuccessorAreNeverBothLetIn`. `TestNoMistakeInACopysFileLetsItIntoTheOriginal` expected three seeds to run while two disowned them, which is this
very shape. It now expects them to stay out, and asks what it used to of a copy whose file leads to one of the original's seeds.
