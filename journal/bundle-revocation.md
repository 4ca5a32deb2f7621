# Revoking bundles by term and generation

## Problem

A lying replica can keep a signed bundle for ever, and order it when its stream reaches its sequences. Three mechanisms dealt with that, each in part.

- A new gateway writer occupied every sequence that a predecessor might have signed: 65,528 fillers, two claims on each stream and an announcement.
- A plan revoked gateways' bundles through their writer id, but no other client's. That was [bug 332](bugs/bug-332-plan-revives-losing-bundle.md).
- The writer watched three clocks for a pause ([bug 225](bugs/bug-225-paused-writer-misses-plan.md)).

## Format

Member and stream took 32 bits each and need 10. Version 4 puts a format bit, both of them and the 32-bit term into those eight bytes. No size, limit or
cost changes, and old history and receipts decode without knowing their epoch. A separate prefix was rejected because it would have moved every size limit.

Version 4 accepts only the new format, and earlier versions only the old one. Treating old bundles as those of term 0 was rejected: bundles of old
gateways would have stayed valid, and the fillers with them. The SDK signs a pending bundle again at the activation. Identifiers, writer id and bytes stay, so at most one copy is ordered.

## Where the generation is stored

| Option | Verdict |
|---|---|
| A table of generations by stream, set by a record that lists streams | Not built. It needs new state in the store's index, spans, snapshots and the state digest, and `Sequencer` would have to parse a payload |
| The generation in the high bits of the sequence | Not built. Lanes would need no change, but proofs of absence and the key table rely on streams without gaps |
| **The next sequence of stream 511** | Chosen. That counter is already stored, certified, transferred, audited and bounded, and the sequence rule makes the record a compare-and-set |

The record's stream therefore names the streams that it governs, 256 to 510 of the same member, and no record can list others. SDK writers on other streams have no generations.

Lanes assumed that an admitted bundle gets ordered. A leader now ignores revoked bundles when it decides what continues a stream, or it would refuse the successor's
first bundle as a duplicate. Validators stop watching a revoked bundle, or they would replace an honest leader for omitting it.

## What the SDK signs again after a plan

| Option | Verdict |
|---|---|
| Every bundle without a result | Unsafe. A paused process does not know that another one has retried its recorded token, lost a conflict and replaced it |
| Nothing | Safe, but `submit` promises to keep sending, and its callers keep no tokens |
| The term in the retry token | A plan would void all tokens, but a payer needs them to learn whether the plan kept a payment |
| **Only plain submissions, above the client's last conflict** | Chosen. All others fail with `RevokedException`, and the caller retries with the token that its records hold |

## The late confirmation of bug 225

Take a run in which the gateway verifies a receipt and sends `saved`, the network delays that answer, and a plan drops the payment meanwhile. Up to the sending, the gateway
sees exactly what it sees in a run without a plan, in which it must answer. So no gateway can prevent the late answer, and a pause after its last check is the same run.
The SDK checks its freshness lease when a receipt arrives. The pause detection only added a second check one task later, so it is deleted.
What is promised instead is that no later answer relies on the confirmation, and that a retry pays exactly once.

## Takeover time

From the signal that ends the writer to the standby's answer for a new payment, without other load. Four replicas with emulated continental links and two gateways
share four cores of a 32-core machine that runs other work. The builds alternate over three labs each, and each lab has the takeovers SIGKILL, SIGTERM and SIGKILL.
The new build also has the new key table, so the gain is not that of this change alone.

| Signal | Build | Seconds | Median | Records added |
|---|---|---|---|---|
| SIGKILL | 0.3.0 | 3.12, 3.89, 3.84, 3.31, 3.30, 3.05 | 3.3 | 65,545 |
| SIGKILL | Generations | 1.58, 1.77, 2.00, 1.66, 2.27, 1.88 | 1.8 | 1 |
| SIGTERM | 0.3.0 | 2.33, 2.52, 2.36 | 2.4 | 25 |
| SIGTERM | Generations | 2.02, 1.72, 1.70 | 1.7 | 1 |

One cost: a replaced writer that still runs used to meet a filler with its next bundle. Now replicas only refuse that bundle, which proves nothing, so it learns of its successor from its poll, every 2 s.

## Wrong guesses

- The first version put the term into the bundle's encoding but not into the signed header. `ProofFuzzTest` caught it: a changed term still verified.
- A forwarded bundle of another term looked like a lie. A correct replica on a discarded log can have the same epoch number, so such a bundle is now only dropped.
- The election's own poll of stream 511 seemed redundant beside the writer's check. A writer whose disk hangs runs no check, so the poll stays.
