# CF3. Beside many silent machines, no worker started

**Found by** a model tester, who attacked the fix of [CA4](ca4-the-chiefs-clocks-were-wrong-alike.md). No release had it. After a power cut five seeds returned, and seven other machines stayed silent. Nothing was served for 60 s.

**Cause.** The check of a new clock waited a second for the silent chiefs, and then another for the other machines. A launcher waits for 1.5.

**Fix.** Both are asked at once.

**Test.** `timecheck.TestSilentMachinesCostAVerdictOnlyOneWait`.
