# C15. An empty `--nats-ca` or `--tls-cert` turned TLS off

**Showed.** By reading, and then in a test: both files were accepted when empty. [C8](c8-outside-links-in-the-clear.md)'s check lets a `nats://` URL through if `--nats-ca` is given.

**Found by** reading. The reader is not recorded.

**Cause.** A link has TLS if its authority or certificate is not empty, and the check looked only at the file's name. A failed download or a secret that was not filled in leaves such a file.

**Fix.** `up` refuses to start if one of these files, the key or `--nats-credentials` is empty.

**Cost.** None.

**Test.** `cluster.TestAnEmptyAuthorityOrCertificateIsRefused`.
