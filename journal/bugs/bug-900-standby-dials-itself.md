# Bug 900: a promoted standby dialled its own address

**Symptom.** For about 3 s after a promotion, the new voter logged `rejected CONTROL connection` with its own address, and counted each attempt in
`tierlog_peer_misbehavior_total`.

**Cause.** A site switch exchanges the ids of a member's two sites. New messages to the process's own id were dropped, but the requests that it had
queued for the failed site stayed in that link until they expired. The link kept dialling for them, at the address that the id now had.

**Fix.** `Transport.findDialAddress` returns no address for the process's own id.

**Test.** `DeliveryTest.neverDialsItsOwnAddress`.
