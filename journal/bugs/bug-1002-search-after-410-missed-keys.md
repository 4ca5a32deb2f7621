# Bug 1002: the documented step after a 410 paid a trade twice

**Found by** an independent model tester, on 0.4.0 with four replicas and no fault.

**Symptom.** A reservation under a dated key was posted by the other party, and the key was then forgotten. The 410 said to search the
member's payments for the key, and to pay again if it was absent. It was absent, so a trade of 20,000 debited 40,000.

**Cause.** Only `/payments` showed keys, and it lists only what moves money. A reservation, a void, an opened account and a jar's
instruction are not in it, and a posted leg has the key of the post. The same advice was given for lost keys, whose records are pruned, so
a search of the retained log could never find them. It also required an expiry, which most instructions cannot have.

**Fix.** A statement line has the key of the feed's member, and an entry of `/v1/log` has that of the gateway's member, over HTTP and
gRPC. Other members' keys are left out, because an equal key of theirs would be a false match. The 410 and "After a 410" in
`docs/reference/gateway.md` now name those feeds and the range, and say that a search which meets pruned history proves nothing. No expiry is
needed: the writer looks at its pending keys before it refuses one, so a key that is refused as below the cutoff is never ordered later.

**Not chosen.** Copying the reservation's key into the posted leg, as the tester proposed, needs a read for each post, and still misses voids
and jars. A search inside the gateway would be a new, unbounded request.

**Wrong guess.** A first test expected 410 from any range below the horizon. The range of index 0 alone, in which the member has no
event, was answered correctly with 200.

**Tests.** `ForgottenKeySearchTest` follows the page for a payment, each of the ledger's eight other instructions and a jar's.
`RetentionCommandsTest` checks that the search for a lost key never ends without it. They were written with the fix and not run without it; the
tester's script `gateway_forgotten_reservation_pays_twice.py` holds unchanged.

**Cost.** One parse of each of the member's own instructions in those feeds; not measured. Under a jar the search downloads the whole log of its range.
