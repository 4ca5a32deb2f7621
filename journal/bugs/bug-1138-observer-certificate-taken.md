# Bug 1138: a lying voter could register another member's observer certificate first

**Fixed** from protocol version 5. **Found by** a review of the journal. A voter that saw a member's record could sign one with the same certificate for its own observer. The member's record was then invalid, and it needed new keys.

**Cause.** Peers were identified by their certificates alone, so each was listed once, and nothing ties one to a member.

**Fix.** Observers of different members may share a certificate (`SHARED_OBSERVER_CERTIFICATES`), so a copy excludes nobody. The hello names a member's observer by its id, and the acceptor checks that the certificate is listed for that id.
It also names the intended receiver. Otherwise a connection that was dialled to the copy, which may list the real address, would replace the real observer's. Voters and standbys stay unnamed, since two replicas may disagree about their ids during a site switch.

**Rejected on paper.** A proof of possession must be signed by the observer's TLS key and name the member. `keygen --observer` does not know the member, and `observer add` has no TLS key, so the documented procedure would change.

**Tests.** `MemberRecordTest.aLiarCannotRegisterTheCertificateOfAnotherMembersObserverFirst`, which was expected to fail; `SharedCertificateTest`; two cases of `RejectionTest`. The test that a batch repeats no certificate now runs under version 4.
The first two failed with sharing disabled. Without the checks of the hello's ids, `SharedCertificateTest` and both cases of `RejectionTest` failed.

On real processes, three members registered one descriptor, and its holder caught up and served reads as the second of them.

**Cost.** Eight bytes in each hello.
