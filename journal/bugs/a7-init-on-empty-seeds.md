# A7. `init` founded a second ledger while the seeds that knew were down

**Showed.** Three seeds started without their volumes while the other two were booting, and an operator followed the message "run `mayfly init`". 174 holds were lost, and 114 seats sold twice.

**Found by** the first search of `52f117e`.

**Cause.** Founding was content with a majority of the seeds.

**Fix.** It needs every seed, and names those that are silent. The catalog's records no longer begin as trusted when one is missing, which was a special case for this.

**Cost.** A cluster cannot be founded around a broken seed: replace that in the file first. Other machines may still be missing.

**Test.** `instance.TestEmptySeedsFoundNothingWhileAnotherIsSilent`. Three tests founded around a seed: `instance.TestAClusterIsFoundedOnceAndWithoutEveryMachine`,
`e2e.TestAClusterIsFoundedWithoutEveryMachine` and `e2e.TestNoRouteNeedsAnyOneZone`. The first two now demand that this is refused, and then found without other machines. The third starts its seeds first.
