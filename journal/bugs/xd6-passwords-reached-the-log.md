# XD6. Some passwords reached the log, and some got no warning

**Showed.** What followed an `@` in a password was logged as a host. A NATS URL with a quote was logged whole, and `sslpassword` in the warning itself. Three forms on the command line got no warning.

**Found by** a model tester.

**Cause.** Drivers' and flags' errors quote what they could not read. The warning knew only `scheme://user:password@`, and quoted the rest.

**Fix.** `up` refuses a URL whose login has not been escaped before any driver sees it, and quotes none. The warning covers parameters and any NATS login, and names only the flag.

**Cost.** A database with `@` in its name must be written with `%40`.

**Test.** `TestAPasswordIsWarnedOfAndNeverQuoted` in `cmd/mayfly`.
