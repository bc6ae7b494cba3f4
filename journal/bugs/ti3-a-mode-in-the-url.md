# TI3. With `default_query_exec_mode=exec` in its URL, no shard started

**Found by** a model tester, on real processes. TD3's fix had caused it.

**Cause.** That mode of the driver gets rows as text, and an answer's hash is of their binary form. So every answer seemed to have been changed on its way.

**Fix.** Such a URL gets `describe_exec`, which keeps no statement on the server either.

**Test.** `postgres.TestAURLMayNameAModeOfTheDrivers`.
