# A reload accepted a certificate that could not serve (RP9)

The JDK checked that the key matched, and BoringSSL served. It cannot sign with an RSA-PSS key, so every handshake failed after a reload that exited with 0.

A list of allowed key types would go out of date with the library. `HandshakeCheck` instead completes a handshake in memory, for TLS 1.2 and 1.3. The transport's certificates come from `stageflow certificates`, and always have P-256 keys.
`tls_failed_handshakes` covers what that cannot see, such as a chain that clients do not trust.
