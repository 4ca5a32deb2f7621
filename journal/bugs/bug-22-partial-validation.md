# Bug 22: repeated, missing and mistyped elements settled

**Found by** independent model testers, and in the project's own list of unchecked fields. The second of two `BICFI` picked the payee, a British sort code paid the Swiss bank
with the same digits, and a wrong `CtrlSum` or a future `FrTm` settled at once.

**Cause.** The gateway checked twelve names for repetition and six for presence, and read neither `ClrSysId`, the totals nor `FrTm`.

**Fix.**

- The header, each transaction and the supplementary data are [validated against a schema](bug-04-unknown-elements.md).
- A member id with a clearing system is listed as `CHSIC:200000`. A bare entry matches only a bare id, because any default system would be a guess.
  An agent whose BIC and id name two members is rejected.
- A wrong `CtrlSum` or `TtlIntrBkSttlmAmt` refuses the whole file, because nothing says which amount is wrong.
- A future `FrTm` gets `DT01`. It and the date are compared with a certified block time, not with the host's clock, so no payment is ordered before them.

**Tests.** `IsoValidationTest`: `rejectsAnInvalidOrAmbiguousTransaction`, `refusesAnInvalidGroupHeader`, `settlesByClearingSystemWithRightTotalsAfterTheFromTime`.

**Cost.** Participants files need the new entries, and invalid files that used to settle are rejected. Bug 4 gives the time.
