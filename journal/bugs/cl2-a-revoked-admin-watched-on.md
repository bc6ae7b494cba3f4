# CL2. A revoked admin token went on watching

**Showed.** A watch of a sailing through the admin port still got changes 29 s after its token's line was removed.

**Found by** a model tester.

**Cause.** A token was checked once, at a request's head. Only the gateway's reads were tied to it afterwards, and only through their context.

**Fix.** Each of the two servers binds every call to its grant, and no handler need do anything. `httpjson.Guard` ends a read's context with the grant, and fails a body that is still arriving. The gateway checks the grant again once the body is in, and at each flush of an answer in parts. A change that has begun is still answered.

**Cost.** None that shows.

**Test.** `httpjson.TestACallIsBoundToItsToken`.
