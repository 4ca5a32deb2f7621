# Fuzzing running replicas

**Problem.** One forged message stopped every replica ([bug 330](bugs/bug-330-forged-term-notice.md)), although a liar already flooded the simulator with every message type.
Catching every exception was no option, since a replica with a broken invariant must stop signing.

**Why the flood missed it.** Its numbers never had the seed's 48-bit prefix, and its runs had no recovery plan from which to copy one. It also ran only against healthy replicas, which read no answers to sync requests.

**Design.** [model.md](../docs/internals/model.md#fuzzers) describes the two tests. These were the choices.

| Question | Chosen | Rejected |
|---|---|---|
| Valid signatures | A liar's simulated key is 0, so its signature is 0 for every message, also inside a sum | Code for each signed type would silently miss the next one. A verifier that accepts anything from a liar would let its shares spoil honest certificates |
| Which field changes | Each declared field is equally likely | Descending at random reaches a field at depth six too rarely |
| Coverage | The first message with a new part gets a mutant for each field that has had none | A mere preference for such fields left one of 381 targets without a mutant in 20 seeds |

**What went wrong first.**

- An engine ignores a peer for the rest of the epoch after one invalid certificate, so later mutants tested nothing. The test now clears those denylists.
- Runs with `f` liars and an empty disk stalled. That is one fault too many: the liar's own replica had also stopped voting. Each cluster now keeps an honest quorum.
- Damage to the same block on every replica, before any had stored a state, stopped the log as documented. The damage now comes later.

**Result.** Without the fix of bug 330, 5 of the 15 seeds with a recovery plan failed, at `NextEpoch.getTerm`, in the check of accessors. With that check off, 100 such seeds did not
stop a replica: the message needs three fields right at once. The check of accessors is therefore what finds this kind, and a fault that needs several exact fields and no accessor can still escape.
In its final form, all 4 of its 20 default seeds with a plan fail without that fix. It has found no other exception, but one broken signing rule, [bug 410](bugs/bug-410-commit-vote-above-last-vote.md).
