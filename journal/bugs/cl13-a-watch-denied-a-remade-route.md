# CL13. A watch got 404 for a route that exists

**Showed.** A gateway was paused while a route was deleted and made again. Watches that reached it afterwards got `no_such_route`. So did plain reads, if the new route ran another state machine.

**Found by** a model tester.

**Cause.** A watch took the old route from the gateway's table, and gave that one's deletion as its first answer. The check of the state machine also went by the cached list.

**Fix.** A watch whose route turns out to be deleted before its first event looks the name up again. A route is refused for its state machine only after a refresh of the list that began after the call.

**Cost.** A call for the wrong state machine takes a read of the catalog, and gets 503 or 504 while that is down.

**Test.** `gateway.TestARouteThatWasMadeAgainIsNotDenied`.
