# F4. The admin port said that there is no `$catalog` while one keeper handed it to another

**Showed.** `e2e.TestAClusterIsFoundedWithoutEveryMachine` failed now and then with 404 `no_such_route`. This is also A10.

**Found by** the first search of `52f117e`.

**Cause.** A keeper drops a bucket as soon as it hears a newcomer, which takes it only at its next tick. No keeper then describes the catalog, and
the admin port looked for its name in the catalog's own list, where it never is.

**Fix.** The catalog is described as unstaffed, as the list of routes has it.

**Cost.** None.

**Test.** `admin.TestTheCatalogIsDescribedWhileNoKeeperReportsOnIt`.
