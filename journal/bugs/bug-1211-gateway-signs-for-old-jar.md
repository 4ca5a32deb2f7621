# Bug 1211: a gateway signed for the old jar just after an upgrade

Fixed; no release had it. **Found by** an independent model tester of the fix of bug 1010, on real processes. For about a second after a new jar was in effect, a request without `jar_sha256` was saved as `wrong_application`, which used up its key. 0.4.0 executed it.

**Cause.** The gateway's bundle named the application of its cached configuration, although each of its records already names one.

**Fix.** On gateways' streams, execution ignores the bundle's application, and `submitBundle` no longer sets it. The records alone decide, as under version 4. A fresher configuration would only have shortened the window.

**Test.** `BundleApplicationTest.onlyItsRecordNamesTheApplicationOfAGatewaysInstruction` failed before the fix. It also checks that the new jar rejects a record for the old one, and one for the ledger. On real processes, the tester's script holds unchanged.

**Cost.** A request without `jar_sha256` that an upgrade overtakes runs under the new jar, as in 0.4.0. Speed was not measured.
