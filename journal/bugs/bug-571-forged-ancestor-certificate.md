# Bug 571: one lying leader could make every replica distrust its disk

Fixed. It was found by reading which code believes a block's `justify`, in an attempt to skip a repeated check of it.

The engine verifies the `justify` of each proposal that the leader sends. A voter also fetches a missing ancestor by its hash, and checked everything in it except that
certificate. After the commit, the search for [evidence of an old disk](../../docs/reference/recovery.md#evidence-of-an-old-disk) read the certificate's signers without verifying them.
A leader of tier 2 could thus name every member as a signer in a future view. Each replica would take that for a second process with its keys, and stop.

Voters now verify the certificate of a fetched block, and the evidence is verified before it counts, since older logs may hold any bytes there.
`BlockProcessorTest` and `ForgedAncestorTest` each failed without its half of the fix. The whole attack was not run on real processes.
