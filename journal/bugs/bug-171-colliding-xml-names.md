# Bug 171: a payer's attachment blocked the payee's gateway

**Found by** an independent model tester. One attachment had 76,729 element names with the same hash code. Every read of the payee's feed timed out, and after
three such payments so did all other requests.

**Cause.** The feed parses each attachment for `message_check`. Woodstox chains colliding names, so that took quadratic time, on threads that all requests share. It also searches
all namespace prefixes in scope for each name.

**Fix.** The parser keeps its names in a `HashMap`, which turns a long chain into a tree. At most 256 prefixes may be in scope. Both also apply to uploads.
A limit on distinct names would have refused valid supplementary data.

**Tests.** `IsoXmlTest.parsesManyNamesWithOneHashCode` and `.limitsThePrefixesInScope`.

**Cost.** One short-lived string for each name that is parsed; not measured. A file with more prefixes gets 400.
