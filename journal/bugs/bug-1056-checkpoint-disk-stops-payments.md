# Bug 1056: a bad checkpoint disk or file stopped a member's payments

Fixed. **Found by** an independent model tester, on real processes. Once a member had lost keys, each takeover read `--checkpoints`, and hung or failed with that disk. An unreadable newest checkpoint blocked a start, although the older one was intact.

**Cause.** The optional attempt to fill a gap ran inside the takeover, and any `IOException` ended the whole search.

**Fix.** That search runs on its own thread, and the update waits at most 2 s for it. An unreadable file is passed over. If no other copy has a needed record, the gateway still waits for that file, rather than lose its keys.

**What remains.** A disk that answers the search and then hangs during the restore blocks that update.

**Tests.** `PrunedKeysTest.aTableWithAGapNeedsNoCheckpointDisk`, `.skipsAnUnreadableCheckpointButNotTheRecordsThatItMayHave`.
