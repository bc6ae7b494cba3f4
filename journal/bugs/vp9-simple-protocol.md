# VP9. A PostgreSQL URL with `simple_protocol` no longer worked

**Showed.** With `default_query_exec_mode=simple_protocol`, shards restarted for ever: "the answer was changed on its way".

**Found by** a model tester, from what other systems' operators have met.

**Cause.** The hashes need binary rows, and only the mode `exec` was overridden.

**Fix.** Every mode that gets text, or needs a cache that the URL has turned off, gives way to `describe_exec`. That keeps no statement in the session either.

**Test.** `postgres.TestAURLMayNameAModeOfTheDrivers`, which also tries the server's parameters that change how values are written.
