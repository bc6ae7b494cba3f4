# K145. The documents disagreed in twelve places

**Found by** a model that listed the promises of `6a125c19`. The cause was that one fact stood on several pages. Each was checked again against the manual and the code, and the stronger promise stays.

| | what holds | what was done |
|---|---|---|
| indexes after a restore | None is given out again. | The Go comments had been mended. K115 is the bug against it. |
| one lost disk | Two of five may be lost. | Nothing. N4 is a bug against it, and no other promise. |
| clocks | Promises 1 to 4 assume nothing about them. | Likewise. |
| versions | Only an operator raises those of your own machines. | The page on upgrades now says that Mayfly raises its own. |
| ten seconds, and 429s | The API's limits have no exception. | Nothing. The misses are listed as bugs. |
| readiness | Every route can be served. | The code now keeps that for sleepers: K144. |
| a key over 31 days ahead | It is refused: with 400, or `ErrPanicked` in Go. | The page on HTTP had been mended. |
| a single machine's wrong clock | It shortens no hold. | The code had been mended: K102. |
| other sites' pages | A port with no token refuses them. | The code and the page had been mended. |
| shards that miss the founding | They are given their share. | The page on deployment had been mended. |
| moved records | A route's are erased. | The page on healing now says that the catalog's, which hold only names, are not: K143. |
| three small gaps | Keepers are listed, `/openapi.json` needs no token, and an unknown parameter is a 400 on any call. | All three pages say so. |

No test compares the meaning of two pages. `docs_test.go` checks only their links, and the tests that they name.
