# K276. A manifest did not mark a date that begins with a month in another language

**Found by** a model tester, who was asked to judge K271 to K274 and K276 against the promises. `Mai 2027` had no mark, and a German spreadsheet would make a date of it. No spreadsheet was run.

**Cause.** The rule listed the English months.

**Fix.** It also marks any word that has only a day or a year after it, so it needs no list.

**Cost.** `cabin 12` gets a mark too.

**Test.** `cli.TestAManifestKeepsTextAsText`.

**The others.** K271, K272 and K273 break no promise, and nor do the manifest's control characters or a port with no token. K274 does, as that tester read it: without Landlock a worker can read the secret. The manual promises the veil only with Landlock, and [a worker is trusted](../decisions/own-tokens.md#why-a-worker-stays-trusted) in any case, so it was left. To refuse such kernels would stop every cluster on them.
