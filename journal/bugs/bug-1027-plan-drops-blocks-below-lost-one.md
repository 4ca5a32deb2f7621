# Bug 1027: two damaged bytes on the only disk cost the whole log

**Found by** an independent model tester. The survivor had one damaged batch near its end, and another in executed history. The only plan that `propose` accepted resumed from block 0.

**Cause.** A replica with a damaged end offered its log only if no block was missing below, since a peer's replay would stall there. But a stalled replay asks for a snapshot, which that replica serves.

**Fix.** `IntactPrefixReader.findEndHeight`: the replica offers its log up to the damaged end if its certified state is above every missing block, and otherwise up to the first missing one.

**A second cause.** The damaged replica exited when the plan's term began, with the only copy of whatever its peers had yet to backfill. It now defers that check, and only serves, until it has sent no snapshot or batch for two minutes. Two wrong guesses: a timeout of 30 s after a batch was too short, since a backfill first stalls at the lost block. And peers ignored every answer that ran into the discarded blocks, so answers now end before them.

**Later.** [Bug 1117](bug-1117-damaged-source-exits-early.md) replaced that timeout. The commands do not name the lost block below the first index at risk; `/readyz` counts it.

**Test.** `DamagedSourceTest`.

**Cost.** A damaged source exits about two minutes later. Not measured.
