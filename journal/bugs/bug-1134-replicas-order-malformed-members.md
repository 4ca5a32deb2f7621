# Bug 1134: replicas ordered records with malformed or shared keys, names and addresses

**Fixed** from protocol version 5. **Found by** a review of the journal: the checks of bug 205 ran only in the commands. A governance record needs correct signers, who ran them, but one member could list a malformed key for its own observer.

**Fix.** `MemberChecks` is part of a record's validity. An observer is checked for malformed values, but not for shared ones, or a member could void any proposal by copying a value from it.

**Not checked by replicas.** That a TLS certificate parses. They only compare its bytes, and a parser in a rule of validity could differ between their runtimes. The commands still check it.

**Test.** `MemberRecordTest.fromVersionFiveNoRecordListsAMalformedOrSharedClientKey` failed before the fix. The members of several test fixtures shared one address or had random bytes as keys, and now have valid values.

`ServerFuzzTest` commits such records to show that they stop no replica, and now does so under version 4.

**Cost.** `tierlog-protocol` depends on Bouncy Castle, which the SDK and the replica already had. Speed was not measured.
