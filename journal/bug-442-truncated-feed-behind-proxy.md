# Bug 442: a truncated feed looked complete behind nginx

**Fixed in 0.4.0.** An independent model tester found it with Debian's nginx 1.22.1. A feed with an `end_index` was ended early by a revocation, by SIGTERM and by SIGKILL, and each time
`curl --fail` exited with 0. A reconciliation that does not compare the last `next_index` would miss payments.

The gateway signalled a failure by omitting the last chunk. But nginx speaks HTTP/1.0 to its upstream by default, where closing the connection is the normal end, and then added the last chunk itself.

| Option | Verdict |
|---|---|
| Refuse feeds over HTTP/1.0 | A default nginx could not serve them |
| End a failed feed with an error line | A killed process sends none |
| Set `SO_LINGER` to 0 until the feed is complete | Chosen. Any earlier close is a TCP reset, also the kernel's after SIGKILL |

A truncated JSON document or pacs.002 does not parse, so only feeds need this. The test is in `ConnectionTest`.

## Roles behind one `upstream` block

In the same run, a location with a payer's certificate got a reader's 403. nginx keeps TLS sessions for each `upstream` block, whichever certificate made them, and a resumed session has its first identity.
Refusing to resume sessions would not be enough, because `keepalive` pools connections for each block too. The manual therefore asks for one block for each certificate.
