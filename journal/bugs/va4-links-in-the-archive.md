# VA4. The release archive's manual linked to files that it lacked

**Showed.** 277 links led nowhere.

**Found by** a model tester, who tried `17bf798e` as a new user would.

**Cause.** The archive had the manual, but not the examples, source and journal that it links to.

**Fix.** It has every tracked file, about 6 MB compressed. The module is on no public host, so there was no address to point the links at. To strip them would have taken a rewriter of Markdown, and left readers without the examples.

**Test.** `e2e.TestAnArchiveThatIsInstalledAsTheManualSaysSellsASeat` runs `TestLinksLeadSomewhere` in the unpacked archive.
