# Bug 1703: forged recipients stalled a payee's feed

**Found by** an independent model tester, on real processes.

**Symptom.** A member ordered 100 transfers whose encrypted field listed 510 recipients with the payee's key id. The payee's gateway spent 25 s of CPU on its feed, against 0.45 s with another id (a busy machine, first-tier compiler only).

**Cause.** `KeyRing` tried to unwrap each recipient with a matching id, because the other member can choose a key with an equal one.

**Fix.** It tries the first and the last match. A correct writer lists each member's keys together, so one of the two is the reader's. `KeyRingTest` covers it.

**What remains.** A payer can still use new content keys for each payment, at up to two operations for each of a record's three lists. A budget for each payer would make readable attachments look unreadable.
