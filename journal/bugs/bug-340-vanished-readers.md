# Bug 340: vanished readers kept the feed slots

**Fixed in 0.4.0.** Found by an independent model tester: after a firewall lost its table, two of eight slots were still taken after 243 s. Writes succeed until the socket's buffer is full, so Jetty's idle timeout never began.

**Fix.** Before each page, an HTTP feed asks the kernel how often the socket has retransmitted, and ends at seven. A gRPC stream whose caller answers pings but takes no message ends after 120 s; it used to wait for good.

| Other option | Why not |
|---|---|
| TCP keep-alive | It sends no probe while data is unacknowledged |
| `TCP_USER_TIMEOUT` | Java cannot set it without opening the JDK's internals. It would also cut off a live reader with a full window |
| A small send buffer | It would limit a feed's throughput, and small pages would still take minutes to fill it |
| Evict the oldest feed for a new one | Nine live readers would evict each other for ever |

**Test.** `ConnectionTest.endsTheFeedsOfReadersThatAcknowledgeNothing` drops packets without root, by setting `IP_MINTTL` to 255 on the readers' sockets.
