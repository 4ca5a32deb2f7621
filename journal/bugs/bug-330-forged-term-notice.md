# Bug 330: one forged `TermNotice` stopped every replica

**Fixed.** An invalid term is a decoding error, and no boundary is read before it is verified.

**Found by** an independent model tester, on `2df30fc`. One member of four sent a boundary whose seed stated round -1. All three honest replicas exited, after each restart too.

**Cause.** `TermExchange` read the last boundary's term to decide whether the notice was worth verifying. The term is packed into an otherwise opaque seed, and was parsed
only by its accessor, which threw on the protocol thread. Random bytes never have the seed's 48-bit prefix, so the flooding liar had missed it.

**Fix.** `NextEpoch`'s constructor parses the term, which covers every message, receipt and file with a boundary. `TermExchange` decides by the number of boundaries instead.

**Test.** `NextEpochTest.aSeedWithAnInvalidViewIsADecodingError`, whose four cases failed before.

**Cost.** None. A stored seed of an earlier release has the prefix by chance with probability 2^-48.
