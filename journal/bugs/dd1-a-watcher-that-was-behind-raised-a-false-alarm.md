# DD1. A watcher that was behind raised a false alarm

**Found by** a model tester, after a gateway had once logged `unreadable answer … damaged data` in a flood.

**Showed.** A route's only watcher, on HTTP/2, resumed among the last indexes of a page. An idle gateway then logged that line, in three runs of three. No event was lost or wrong. That the flood's line had this cause is inferred.

**Cause.** Once that page was dropped, the group client offered the watcher the outcome that says so. It has no bytes, and the gateway read it as a page.

**Fix.** Only pages are offered.

**Test.** `groupclient.TestACallerThatIsBehindIsOfferedNoPage`.
