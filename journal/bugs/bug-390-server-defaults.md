# Bug 390: the servers' defaults failed proxies and long-lived clients

**Fixed in 0.4.0.** Found by comparing the defaults of Jetty and gRPC with what proxies do. The tests are in `ConnectionTest` and `TlsTest`.

| Default | Effect | Now |
|---|---|---|
| gRPC allows a ping every 5 minutes, and only during a call | A client with keep-alive got `GOAWAY` | Ten a second, at any time |
| Headers and metadata of 8 KiB | A forwarded certificate chain or token was refused | 32 KiB |
| Jetty compares `Host` with the certificate | 400 behind a proxy that keeps its client's `Host` | No comparison |
| `HEAD` has no route | 405 for such a health check | Allowed for `/v1/status` |
| No cache or buffering headers | A proxy may cache a 404 or a balance, and nginx holds a feed's lines back | `no-store`, `X-Accel-Buffering: no` |
| `Content-Encoding` is ignored | A compressed pacs.008 was called invalid | 415 |
| One idle timeout of 120 s | It is shorter than a load balancer's 600 s, and also ran while a request waited for the log | 620 s between requests, and 120 s for a pending read or write. No test waits that long |
