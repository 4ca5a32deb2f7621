# Bug 1381: a follower that was closed after its connection leaked direct memory

**Found by** an independent model tester, on real processes. Two recorded checks had each logged a leaked Netty buffer.

**Symptom.** Four followers had unread pages when their replica was killed, and were then closed. Each such restart cost the program 6 MiB of direct memory for good.

**Cause.** A follower requests one page at a time, so gRPC holds the others. When the connection ends, gRPC keeps them until they are requested, and a cancellation no longer reaches them.

**Fix.** After it cancels the call, the follower requests all pages, and ignores them. No other call of the SDK leaves answers unrequested.

**Test.** `FollowerBufferTest` failed before the fix. The tester's script then showed no leak in five restarts.

**Cost.** Those pages are parsed once. Not measured.
