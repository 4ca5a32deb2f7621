# Bug 442: a truncated feed looked complete behind nginx

**Fixed in 0.4.0.** An independent model tester found it with Debian's nginx 1.22.1. A feed with an `end_index` was ended early by a revocation, by SIGTERM and by SIGKILL, and each time
`curl --fail` exited with 0. A reconciliation that does not compare the last `next_index` would miss payments.

The gateway signalled a failure by omitting the last chunk. But nginx speaks HTTP/1.0 to its upstream by default, where closing the connection is the normal end, and then added the last chunk itself.

| Option | Verdict |
|---|---|
| Refuse a feed with an `end_index` over HTTP/1.0 | Chosen. The 505 names the nginx setting. A feed without an end is never complete, so it is still served |
| End a failed feed with an error line | A killed process sends none |
| Set `SO_LINGER` to 0 until the feed is complete | Built first, so that any earlier close would be a TCP reset. With TLS to the gateway, nginx logged no error and `curl` still exited with 0 in all three cases |

With `proxy_http_version 1.1`, all three cases still looked complete. nginx sends `Connection: close`, and Jetty then uses no chunks either, for any client. Feeds now ask for chunks explicitly.

A truncated JSON document or pacs.002 does not parse, so only feeds need this. The test is in `ConnectionTest`.

## Roles behind one `upstream` block

In the same run, a location with a payer's certificate got a reader's 403, and one with a reader's certificate paid. nginx keeps TLS sessions for each `upstream` block, whichever certificate made them, and a resumed session has its first identity.
Refusing to resume sessions would not be enough, because `keepalive` pools connections for each block too. The manual therefore asks for one block for each certificate.
