# Bug 1138: a lying voter can register another member's observer certificate first

Open. **Found by** a review of the journal. A voter that sees a member's record can sign one with the same certificate for its own observer. The member's record is then invalid, and it needs new keys. Nothing is lost, and the liar's record names it.

**Cause.** Peers are identified by their certificates, so each is listed once, and nothing ties one to a member.

**No fix was built.** A proof of possession must be signed by the observer's TLS key and name the member. `keygen --observer` does not know the member, and `observer add` has no TLS key, so the documented procedure must change.
The vote key's proof does not help, since a liar can list another vote key. The alternative is a node id in the handshake, so that certificates need not be unique.

**Test.** `MemberRecordTest.aLiarCannotRegisterTheCertificateOfAnotherMembersObserverFirst`, which is expected to fail.
