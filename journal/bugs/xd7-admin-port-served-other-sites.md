# XD7. With no token, the admin port carried out any GET of another site's page

**Showed.** A page started a gateway's profiler for an hour, and the operator's own profile failed.

**Found by** a model tester.

**Cause.** `http.CrossOriginProtection` passes every `GET`.

**Fix.** The rule of [XD1](xd1-other-sites-read-streams.md), which refuses a foreign `Origin`, and `Sec-Fetch-Site: cross-site` with none, whatever the method.

**Cost.** A link from another site to a view gets 403. One to the live page still works.

**Test.** `admin.TestAnotherSitesPageCannotUseAnOpenPort`.
