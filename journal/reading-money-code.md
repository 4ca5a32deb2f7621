# Reading the code that handles money

A model that wrote none of it read the gateway, the ledger, the application runtime, feeds, retention and observers, as far as they are new since release 0.3.0, and looked for ways to break each promise of the docs.
It started from five suspicions that an earlier reader had not tested.

| Promise | Tried | Result |
|---|---|---|
| A feed lacks nothing | An expiry directly before an upgrade to a jar | Broken: [850](bugs/bug-850-expiry-before-a-jar.md) |
| The default currency never changes, and clients know it | A record that no command made; a wrong participants file; a feed that is read while a jar runs | Broken: [851, 852 and 855](bugs/bug-851-default-currency-unchecked.md) |
| Both verifiers list the same lines | Raw bytes with the payee `1:-1` | Broken: [853](bugs/bug-853-invalid-account-id.md) |
| The defaults lose no keys | A gateway without `--checkpoints` on a pruned log | Broken: [854](bugs/bug-854-checkpoints-on-the-same-disk.md) |
| One payment for each key, across pruning and a lost disk | The run below | Held |
| A jar survives a wiped disk, a crash and a governance record | The run below | Held |

Each break but 851 was reproduced on real processes before its fix, and was gone after it. None moved money.

**The run.** Four replicas and an observer ran the example jar for 75 s at 300/s, with a retention period of 24 s and epochs of 20 s. A replica lost its disk, governance changed the period, and another replica crashed.
After pruning, the gateway was killed and lost its `--data`. All 30 retries got their first index, a new key was paid, `check history` passed, and so did an audit of each replica.

**Read without a find, and not run:** overflow and rollback in the ledger's rules; who may post or void; the digests that tell a retry from a conflict; key gaps, prefixes and the merging of checkpoints; the roles of the new endpoints;
the encoding between gateways; cursors at the edges of batches; the proof of a horizon and the pruner's two clocks; the replay, rate limits and certificate conflicts of member records. Storage's side of pruning and the observers' transport were not read.

**Left as it is.** A client cannot tell at which index a retroactive upgrade starts, so a payment feed fails from the start of that epoch, and its payments need the event feed. That is a refusal, not a wrong answer.
