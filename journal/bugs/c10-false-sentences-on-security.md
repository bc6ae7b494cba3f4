# C10. Three sentences of security.md were false

**Showed.** It gave library clients the mail token alone, and a route's records were fenced for good with nothing but their `cluster.json`. It said that `--tls` covers every link ([C8](c8-outside-links-in-the-clear.md)),
and that two variables keep out a machine's other users ([C3](c3-a-port-taken-by-another-user.md)). The example of a scrape gave Prometheus the admin token, and did not say that this kills processes and deletes routes.

**Found by** the first search of `52f117e`.

**Cause.** The card has the store token too, for the shards' copies of the catalog and the name of the running instance.

**Fix.** C3 and C8 are mended in the program. The page now says what a library client's file and the admin token open, and so do deploy.md and `deploy/alerts.yml`.

**Cost.** None. The tokens reach as far as they did: narrower ones would be a new feature.

**Test.** Those of C3 and C8. The rest is words, and has none.
