# Bug 444: a gateway was ready with two kinds of unusable TLS files

**Fixed before 0.4.0.** An independent model tester started real gateways with six kinds of bad files from OpenSSL. Two logged `ready`, although `curl` could not connect.

| Files | Why the start's check missed them |
|---|---|
| A certificate whose key usage allows no TLS, such as an authority's | The trial handshake trusts the certificate itself, and did not reject its usage |
| The gateway's own `serverAuth` certificate as `--tls-client-ca` | Only its dates were checked. It can neither issue a certificate nor be a caller's |

Both are now refused, at the start and at a reload. Requiring `digitalSignature`, or an authority in every case, would refuse files that work: OpenSSL accepts a server with only
`keyEncipherment`, and a caller's own certificate may be listed. `TlsTest` has both cases.
