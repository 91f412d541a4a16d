# A reload accepted a certificate without its key (CO7)

**Found by** an independent tester, connectors. A reload between replacing the certificate and the key exited with 0, and every handshake then failed,
for `node.pem` also those of the admin API.

**Cause.** Netty builds a context from any key and chain, and nothing compared them, or the node's chain with `ca.pem`.

**Fix.** Loading signs with the key and verifies with the certificate, and checks that an authority has signed the node's chain. A start uses the same code.
A handshake with itself would be shorter, but it also checks the dates, so a wrong clock at boot would become a configuration error that systemd does not retry.

**Tests.** `NodeCredentialsTest`, `OperatorCommandsTest.refusesToReloadACertificateWithAnotherKey`.

**Cost.** One signature per load.

**Regression (VA6).** The new key reader refused a file with DH parameters before the key, which an independent tester found. It now starts at the key
(`NodeCredentialsTest.skipsOtherObjectsInAKeyFile`).
