# Bug 1172: one lost message let a replaced process fence its replacement

Fixed. **Found by** a review of [bug 450](bug-450-replaced-process-fences-replacement.md).

**Symptom.** A replaced process woke and installed a snapshot. No peer had the proof of its replacement's start, so it sent a nonce, and the replacement exited with code 2. Only one process signed at any time.

**Cause.** The proof was sent once. A peer that was down or cut off at that moment never got it.

**Fix.** A replica whose disk was stale repeats the proof in each block timeout, to every member that has not confirmed it. A peer confirms only a repeated proof, so the start of a whole cluster sends nothing more.
Waiting for the confirmations before voting was rejected on paper. It would delay every recovery, and a snapshot above the nonce exists only many blocks later.

**What remains.** The replaced process still wins if all `q - 1` peers that answer it lie, have lost their disks since, or never heard the replacement before that ended.

**Test.** `FencingTest.theReplacementRemainsIfItsFirstStartNoticeIsLost` failed before the fix. The repeats change that class's schedule: in one case a pulled batch then fenced the woken process before its snapshot, which is correct but not what the case tests.
Its set-up now withholds batches as well as blocks until the snapshot.

**Cost.** Two more small messages for each peer after a start on a stale disk, and one in each timeout to a peer that is down.
