# Bug 482: a snapshot was logged as damage

Fixed.

**Found by** a start after an import, which logged `791 blocks are missing after damage`. The replica became ready and passed an audit.

**Cause.** The log inferred the cause from two numbers: it took missing blocks for damage if they grew by more than the height. A snapshot also passes the blocks that are stored but not yet executed, and their outcomes then count as missing. After an import, that is most of the log. Conversely, small damage during commits was logged as a snapshot.

**Fix.** The status counts installed snapshots, and the event follows that count.

**Test.** `StatusLogTest` failed with the comparison of heights.
