# Tokens, secrets and settings as people save and type them

**Showed.** With a newline at the end of `MAYFLY_TOKEN`, `cb00b65` said `Ready` and gave everyone 401. It refused `log-retention = "7d"`. `--json` printed a customer's U+009B raw, which begins a terminal's escape sequence.
And a token could not be changed without refusing either the old clients or the new.

**Choice.** Trimming at each `Getenv` would miss the next one, and those in the clients of PostgreSQL and AWS. So the environment is trimmed once, in `main`. A password keeps its spaces.
A blank token is refused and not trimmed, since no token means an open port. Likewise one pass over the command tree lets every duration take days and weeks, and one call reads every text file, with or without a byte-order mark.

**Several tokens** go one on each line. A comma was the obvious separator, but a token with a comma works today, and each of its parts would have become a shorter token. No token with a newline has ever worked.

**Tried.** The example cluster file was saved in 25 ways, and a secret and a token in 10 each. None was misread. Seven of the first were refused, as not TOML, a value of the wrong type or nothing to run, each with its cause. Of the others only the empty files were.

**Cost.** A secret that was saved with a byte-order mark now gives the credentials of the same secret without it, and so another `ca.pem`.

**Tests.** `e2e/credentials_test.go`, `TestAClusterFileAsWindowsSavesIt` and `cli.TestJSONEscapesWhatATerminalWouldActOn`.
