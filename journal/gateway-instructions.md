# Every instruction through the gateway

The gateway submitted only plain transfers, so a bank needed the Java SDK and its retry tokens to open, fund or exchange.

**One writer, one key space.** Each instruction is self-delimiting, so the record is the instruction, then the envelope and the key. The table, the digests of
existing payments and recovery are unchanged.

**A payment in a named currency.** A third version of the plain transfer would have needed new code in the ledger, statements, receipts and the Node verifier.
`LinkedTransfers` with one leg is already understood by all of them, and costs 24 B more. It lacked only the `unreadable_message` rule. The associated data of the
encryption omit the currency, which the accounts determine.

**Refusal under another application is the writer's decision,** after the key's look-up. A check at the listener was the first idea, but it would answer the retry of a
settled payment with an error.

**Query files.** The first verifier accepted a range whose keys had another length than the table's. Such a range is empty in every state, so a member could have
"proved" an empty table. The proof of that range always holds a neighbouring page of the real table, which the verifier now rejects.
