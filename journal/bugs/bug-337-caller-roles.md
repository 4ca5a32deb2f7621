# Bug 337: every caller of a gateway could pay

**Fixed in 0.4.0.** Found by an independent model tester: a certificate `CN=reporting` settled 999,000,000, and nothing was logged. Prometheus needed the same kind of certificate.

**Fix.** `AccessControl` decides for both listeners, from one table in `Role`. An operation that the table lacks is denied to all. The role is checked for each request, for each
page of a feed, and again between an upload and its submission. Tests: `AccessTest`, `CallerRolesTest` and `KernelSocketsTest`.

| Where a role comes from | Verdict |
|---|---|
| An attribute of the certificate | Revoking would need revocation lists, and banks' authorities seldom let a team choose attributes |
| One authority for each role | Likewise |
| A file of fingerprints | Every renewal would need an edit |
| A file of subjects and alternative names | Chosen |

Tools print a subject in either order and with different aliases. Bouncy Castle knows the aliases, but the test with OpenSSL's `"M\C3\BCller, S\C3\B6hne"` in quotes
did not match until `LdapName` parsed it first.

## Without TLS

| Option | Verdict |
|---|---|
| Any process on the host may pay | That is the bug, under the default settings |
| Require TLS or a token always | Breaks every guide and local program, and the gateway's own user can read the client key anyway |
| A Unix socket | Clean, but changes every caller's address |
| The connection's user, from `/proc/net/tcp` | 30 ms a read with an almost empty table |
| The connection's user, from `sock_diag` | Chosen: 48 µs for a first query from Python |

The kernel reports user 0 for a socket that its process has closed, so a caller could send a payment and close at once. An owner counts only with an inode.

## Who paid

The gateway that authenticated the caller logs it, so the peer protocol carries no names. A line after the result alone would miss payments whose request timed out and which were saved later,
so there is one before the submission too. One line for each payment would overflow the log's queue of 4,096 lines with one large file; a line has up to 200.
A name in the ordered record would survive anything, but every competitor could read it. At first a blocked standard error lost lines, which became [bug 440](bug-440-payment-without-logged-caller.md).

**Cost.** 1,050,000 payments over HTTP in batches of 100 wrote 202 MB of log, and no line was dropped. The gateway, four replicas and the load shared four saturated cores of a busy machine,
and each build ran once, so only the CPU times mean much. The builds also differ in other changes.

| Build | Gateway's CPU | Of that, the log's thread | Payments/s |
|---|---|---|---|
| 0.3.0 | 69 s | | 22,900 |
| With these lines | 88 s | 9 s | 19,500 |
| And without patterns for a line of printable ASCII | 80 s | 2 s | 19,400 |
