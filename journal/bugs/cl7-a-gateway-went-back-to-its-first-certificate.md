# CL7. A restarted gateway went back to the first certificate

**Showed.** After one good renewal and one bad, a gateway died. It then served the certificate with which `up` had started.

**Found by** a model tester.

**Cause.** `up` gave a new gateway the last good tokens, but the first certificate.

**Fix.** It gives the last good of both.

**Cost.** None.

**Test.** `e2e.TestARenewedCertificateIsServedWithNoRestart`, at its end.
