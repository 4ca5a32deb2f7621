# Bug 1380: one observer's host name made every recovery plan impossible

**Found by** an independent model tester, on real processes.

**Symptom.** One member added an observer with the client address `DNS:21161`. After a later loss of disks, `recovery propose` exited with "cannot create a NameResolver", whatever it was told to ignore, and a stalled log cannot revoke an observer.
In a healthy cluster, another bank's new observer could not start.

**Cause.** gRPC joins host and port, and first reads the result as a URI. The hosts `dns`, `DNS` and `unix` thus became its scheme, and building the channel threw. `Address.hasUriHost` had accepted them, since they are valid host names.

**Fix.** All three places that open a channel take `Address.toGrpcTarget`, which states the scheme and passes only the parsed host. Such a name is now looked up like any other. Catching the exception at each call was not chosen: there are seven, and a real host of that name would stay unreachable.

**Test.** `BoundaryFetcherTest.opensAChannelToEveryUriHost` failed before for those three hosts. The tester's script then resumed the log.

**Cost.** None expected; not measured.

**A failed attempt.** The first version threw for a host that no URI can have. `ServerFuzzTest` failed, since it requires that no accessor of a decoded message throws.
