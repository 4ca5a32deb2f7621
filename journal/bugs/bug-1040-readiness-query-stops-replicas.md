# Bug 1040: one lying voter stopped every replica with one message each

Fixed. An independent model tester found it. A `ReadinessQuery` repeated the receiver's own description with a certificate whose Ed25519 key has 0 bytes. Every correct replica exited with
`ArrayIndexOutOfBoundsException`, again after each restart.

**Cause.** The query carried a description that only its sender vouched for. The keyring checked it on the protocol thread, by reading three key files and parsing the certificate, and the JDK's parser threw an unchecked exception.
The message fuzzer missed it, because the simulator replaces the keyring.

**Fix.** The query carries no description. It carries the governance record, and only to members whose keys that replaces. The receiver verifies the quorum's signature before its keyring sees anything,
so no bytes of one peer reach the parser or cause a file read. `TlsIdentity` also reports any exception of a provider as a malformed certificate, since a quorum can sign one. Any other exception on the protocol thread still stops the replica.

A second model tester flooded the fix with forged records, which cost each replica 0.55 cores and stopped no payment. A forged record now counts as misbehaviour, as in a report. That flood was not rerun.

**Not chosen.** The tester proposed a hash of the three keys, compared with hashes that a background thread keeps. A key directory need not hold the certificate, and a new client address gives an old key a new one,
so the receiver cannot compute that hash. Catching the exception alone would have left three key derivations for each query where keys are encrypted.

**Tests.** `ServerFuzzTest` runs four `ReplicaServer`s with real sockets, keys and files. One test runs the message fuzzer. One sends malformed certificates, keys and addresses in readiness queries and in reports
of governance and member records; it failed with the tester's exception before the fix. One commits such descriptions of a voter, a learner, a standby and an observer, and restarts. The first and the third also passed before the fix:
random mutants do not keep the receiver's own vote and reply keys while they change its certificate in the right way. `ReplicaServerTest` shows that an internal exception still stops a replica.

The liar of the tester's script no longer compiles. Its adapted copy wraps the same description in `new GovernanceRecord(new GovernanceProposal(number + 1, Limits.MAX_COUNTER, List.of(new MemberChange(receiver, description)), ...), AggregateSignature.NONE)`.

**Cost.** Not measured. A member whose keys a record replaces verifies that record once more. The message's format changes, in wire version 5.
