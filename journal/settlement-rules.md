# The ledger's rules for a settlement day

## Problem

The ledger could not open or fund an account, and had one unnamed currency. Of two payments that belonged together, an independent model
tester saw one settle and the other fail. TigerBeetle's accounts, two-phase transfers and linked transfers were the model. It trusts its
client, so the new question is who may sign what.

## Decisions

**Every instruction names all the money that it moves.** Posting a reservation repeats its legs. The alternative, an id alone, saves 27 bytes a leg. But
the second bank's signature would not cover the terms, a receipt would not say what was paid, and a statement would need a store of events
before it could be right. Now only `SETTLED` changes a balance, and the legs are in the instruction. An expiry changes only the reserved amount.

**Payment versus payment is a reservation with a second payer.** The first bank reserves all legs, which holds its own. The second
posts them, which signs and pays its own.

| Option | Why not |
|---|---|
| One instruction with both banks' signatures | Execution would verify a signature, at about twenty times the budget of an instruction, and would need its own replay protection |
| Two symmetric instructions, matched by a shared id | The id can be taken by a third member or reused, so it needs a table that grows for ever |
| Two reservations and a third instruction that posts both | Three instructions, and a state in which both are held and neither is final |

A post that fails leaves the reservation, so the second bank can get funds and post again. Three paying members would need a table of acceptances, and are refused.

**A reservation's id is its log index.** It never recurs, so deleting the row is enough to make a second post fail, and nothing remains of
an ended reservation. The price is that the sender learns the id from its receipt, and that `UNKNOWN_RESERVATION` does not say how one ended.

**Any party can post or void.** So a reservation keeps funds from other payments, but does not bind its payer; only a settled post is final. A
reservation that binds the payer until it expires would be one more flag. There is no partial post.

**A plain transfer moves only the default currency.** It names none. Letting it move whatever both accounts hold was the first plan. A
gateway that believes in euros would then settle a pacs.008 in dollars, and report success.

**The default currency is named once, in the state.** Balances from before version 4 have no currency, and the migration must not guess one. They keep code 0, and
the first `default_currency` setting names it. Until then no instruction that names a currency is valid, since dollar accounts opened today could
collide with a default that is named USD tomorrow. It also means that activating version 4 changes nothing for a user until governance adds a setting.

**A closed account keeps its row.** Reopening an id in another currency would make old receipts ambiguous.

**Limits are for each member.** Without them one member could fill every replica's heap. An account's index is bounded instead of the count, which needs no
counter and keeps pages dense. The end-of-block hook releases at most 16,384 legs.

**Only a removed member's accounts are frozen.** A reservation with it can still be voided or expire, which returns the other member's funds.

## Tests

`SettlementPropertyTest` runs 20 seeds of 200 blocks against `ReferenceLedger`, which stores whole balances and derives what is held. After each block it compares every outcome,
and every account through its proof. Independently of the model, it checks that each currency's total equals what was issued, that each balance equals the sum of the settled legs, and
that each reservation ends once. The same author wrote the rules and the model, so they can share a misunderstanding.

Four bugs were planted, one at a time. All 20 seeds caught each of three: no rollback after a rejection, a reservation that is not deleted, and a post without the other
payer's signature. Five seeds caught a credit that ignores the reserved amount when it checks for overflow.

Restricting plain transfers to the default currency was not enough for the gateway. With a participants file in euros and a default currency of dollars, it still answered a pacs.008
with status 200. It now refuses the file, and `IsoCurrencyTest` covers that.
