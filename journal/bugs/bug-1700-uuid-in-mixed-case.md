# Bug 1700: a UUID in mixed case was paid again in lower case

**Found by** an independent model tester, on real processes.

**Symptom.** A payment under `3f9c01d2-77ab-4ABC-8DEF-0123456789AB` got 404 in lower case, and was paid again under that spelling. A caller gets such a key by appending upper-case digits to a `new_key_prefix`.

**Cause.** The fix of bug 1503 stores the spelling of the first request, and probes only the lower and the upper case beside the one that is sent.

**Fix.** The table stores a mixed-case UUID of an encrypted record in lower case. The log and the answers keep the caller's spelling.
A plain record's row is unchanged, because until version 6 a gateway of 0.5.0 can read the same table or checkpoint, and would miss a folded key. `KeySpellingsTest` and `PrunedKeysTest` cover it.
