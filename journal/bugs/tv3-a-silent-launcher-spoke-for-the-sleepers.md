# TV3. One silent launcher made the checks pass for sleepers that no program could run

**Found by** a model tester, on real processes.

**Cause.** [K144](k144-untried-sleepers-counted-as-serving.md)'s fix took a silent launcher for one whose program was slow to answer.

**Fix.** Only launchers that answer count. It costs nothing.

**Test.** `admin.TestASilentLauncherDoesNotSpeakForTheSleepers`.
