# BG8. Over HTTP/2, a connection that died in silence stopped every route

**Found by** a model tester, who dropped the packets of the open connections to a bucket's front.

**Showed.** No booking for 23 s, though new connections worked.

**Cause.** All of a shard's requests shared one connection, and a request that is given up does not close that.

**Fix.** The client of a bucket speaks only HTTP/1.1, as S3 does. Pings would have taken two seconds to notice, and would wait behind the data on a full link.

**Cost.** More connections to such a front.

**Test.** `s3url.TestAClientDeclinesHTTP2`.
