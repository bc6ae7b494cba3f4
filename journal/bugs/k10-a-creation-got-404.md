# K10. A creation that a deletion overtook was told that there is no such route

**Showed.** The check of the promises raced `PUT` and `DELETE` of one route's name. Once in 21 races a `PUT` got 404 `no_such_route`, which that call does not have, and which reads as if it had done nothing.

**Found by** the independent check of the promises.

**Cause.** After the creation the call described the route as `GET` does, refusal and all.

**Fix.** It gets 503, and is told that the route has been deleted meanwhile.

**Cost.** None.

**Test.** `admin.TestACreationThatADeletionOvertakesCanBeRepeated`.
