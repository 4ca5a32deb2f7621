# Bug 1027: two damaged bytes on the only disk cost the whole log

**Found by** an independent model tester. The survivor had one damaged batch near its end, and another in executed history. The only plan that `propose` accepted resumed from block 0.

**Cause.** A replica with a damaged end offered its log only if no block was missing below, since a peer's replay would stall there. But a stalled replay asks for a snapshot, which that replica serves.

**Fix.** `IntactPrefixReader.findEndHeight`: the replica offers its log up to the damaged end if its certified state is above every missing block, and otherwise up to the first missing one.

**Test.** `DamagedSourceTest`.

**Cost.** None known. Not measured.
