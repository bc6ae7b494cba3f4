# QC2. In an overload, an HTTP/2 connection waited behind thousands of HTTP/1.1 calls for each of its own

**Found by** reading, after a third of the peak on four busy cores had 69,000 failed tries and waits of 15 s. That this caused them was not traced.

**Cause.** Readers wait for a gateway's [intake](../decisions/flood.md#the-design) in one line, and each gets one place. An HTTP/1.1 connection needs no more. An HTTP/2 connection then went to the back, with hundreds of calls unread, until the gateway began to refuse.

**Fix.** HTTP/2 has an intake of its own. So a turn can have twice as many calls, while both are full.

**Test.** `gateway.TestHTTP2DoesNotWaitBehindTheCallsOfHTTP1`.
