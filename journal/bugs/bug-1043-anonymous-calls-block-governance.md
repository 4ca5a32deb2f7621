# Bug 1043: a caller without any key blocked governance

Fixed. An independent model tester found it. 256 `GetBoundaries` calls on each replica, of which only the headers were sent, made `governance show`, `propose` and `submit` fail, and every new client with a rotated key.
A caller without a token could also start freshness rounds without the interval that limits a member.

**Cause.** All callers without a token shared one semaphore. A call took its permit with its headers, and nothing ever ended it. Their member id, -1, was also that of the replica's own readiness check, which has no interval.

**Fix.** The interceptor keeps every admitted call as an `OpenCall`, which any thread can end. A new call without a token is always admitted. Above 256 it displaces the oldest call of the network with the most, and there of
the connection with the most (`AnonymousCalls`). If that call's answer is unread, its connection is closed, since nothing else frees the buffers. Any call whose single request has not arrived after 30 s ends. The two ids differ.

**Not chosen.** A timeout alone is beaten by opening the calls again, or by sending the request and never reading the answer. A fixed share for each address does nothing for callers behind one address.

**Remains.** Whoever has 256 networks, or 256 connections from the victim's own address, can still displace a call by opening 256 others before it is answered. Without a key, nothing tells those callers apart.

**Tests.** `OpenCallsTest`, and `FreshnessProverTest.anonymousRoundsAreAnIntervalApartToo`. They were written with the fix; the tester's two scripts show the failure before it.

**Cost.** Not measured. Each event and response of a call takes one monitor.
