# Bug 1045: one feed read below the horizon ended every replica

Fixed. An independent model tester found it. With 16 million accounts and heaps of 200 MB, one `tierlog feed` from index 0 of a pruned log ended all four replicas with
`OutOfMemoryError`, because the client fails over after each exit.

**Cause.** A replica proves that events are pruned by the feed's head in the state at the horizon. `HorizonReads` restored that whole state into a second trie, on a read thread, to prove one row
for each member. `GetHorizon`, and so statements, `events` and gateways' feeds, all took that path.

**Fix.** Each stored chunk is itself a proof of consecutive pages. `StateExcerpt` finds the chunks of the feeds table by a binary search, merges their paths, and prunes that tree to one key's proof.
The proof has the same bytes as before. The stored format is unchanged, so directories of 0.4.0 serve these reads. `LogExecutor.restoreBaseState` is deleted: the API can no longer restore a state.

Two more copies had the same kind of cause.

- A restart of execution loaded the stored state while readers held the certified one. The new executor now continues from the rows in memory, which are immutable (`StateMachine.shareSnapshot`).
  Dropping the old state instead would have ended the reads of a replica whose jar keeps failing. The ledger of protocol versions before applications still copies.
- After a snapshot from peers was installed, the API kept the replica's earlier state while the executor loaded the new one. The executor now has the API release it first. Reads of the state wait meanwhile.
  A state that a peer is downloading stays in the heap until that download ends or is idle.

**Not chosen.** Storing the proofs beside the base state needs a new file, and still a path for existing directories. Serving the one chunk that holds the row is wrong for an absent row between two chunks.

**Tests.** `StateExcerptTest` compares every key's proof with that of the whole state, across chunk boundaries, and counts the chunks that are decoded. `ExecutionRestartTest` counts the states that a restart loads.
Both use methods that the fix adds, so the failure before it is shown only by the tester's script, `pruned_feed_read_exhausts_heap.py`.

Two later tests were seen to fail with the earlier behaviour put back. `HorizonReadsTest` then reads all 24 chunks of the application's state, and in
`ExecutionRestartTest.releasesTheServedStateBeforeItLoadsAnInstalledOne` the listener gets no release.

That script holds with the fix. So does a copy in which release 0.4.0 founds and prunes the cluster, and all replicas restart on this build before the read.

**Cost.** Not measured. The first such read after each move of the horizon still streams the file once, for its checksums. The chunks that hold the feeds' heads stay in the heap, usually 1 MiB.
