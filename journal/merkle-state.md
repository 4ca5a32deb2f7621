# A Merkle key-value state

## Problem

An application's author should write only business rules, so the platform must supply a state with membership, absence and range proofs, rollback and snapshots.
It is on the critical path. With a million accounts, a mix of the new ledger instructions must execute at 400,000/s on one core, digests
included, and a plain transfer should cost no more than in the [specialized ledger](state-digest.md) of release 0.3.0.

## Design

Keys that differ only in their last byte share a page, and the pages are the leaves of a binary Patricia trie.

- A page is kept in the encoding that is hashed. The first write after a summary copies it and its path, so a snapshot is a root pointer, and readers need no lock.
- The trie's shape depends only on its keys. So a rolled-back instruction leaves no trace, and a restored replica needs only the rows. A B-tree's shape depends on its history.
- Keys are not hashed, so pages are in key order. Adjacent pages prove a range or an absence, and the same proof is a snapshot's chunk, which a receiver checks on arrival.
  Chosen keys can make a path at most as long as the key has bits.
- A table has one key length. Otherwise the pages of `ab` and `abc` would interleave, and no stem would be prefix-free.
