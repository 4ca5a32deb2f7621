# Bug 1503: a settled UETR in upper case was not found

**Found by** an independent model tester.

**Symptom.** A pacs.008 with an upper-case `UETR` settled, and `GET /v1/payments/{that UETR}` answered 404, which means "no payment". A JSON payment under that spelling was paid again.

**Cause.** The ISO 20022 code stores a `UETR` in lower case, and every other path compared keys exactly.

**Fix.** The writer tries a UUID's lower-case and upper-case spellings in each look-up and submission (`KeySpellings`). Storing one canonical spelling would not have found the rows of existing tables, which hold only a digest of the key.
The cost is one more probe of a Bloom filter for each new UUID. `KeySpellingsTest` covers it.
