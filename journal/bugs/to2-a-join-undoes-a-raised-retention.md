# TO2. A join undid a raised retention

A model tester found it. The retention had been shortened to 5 s, and a new machine's file raised it to an hour. That machine was drained, and another joined with a keeper. Logs were then trimmed after 5 s.

**Cause.** A new machine's file may be out of date, so the votes for 5 s were left standing. Any later word was judged by them, even one that a machine had only inherited.

**Fix.** Those votes end when the machine that overruled them dies or leaves, or when a second new one raises the value. And only a word that is itself a vote can shorten the retention.

**Cost.** If a machine with an old file is drained and not mended, most machines must be given the shorter value anew. The list of machines has a new field.

**Test.** `TestTheRetentionWhenAMachineIsLost`.
