# Bug 1241: a new disk ran the faulty jar on a block that a retroactive upgrade had replaced

Fixed. An independent model tester saw it once. `new_disk_runs_replaced_jar.py` showed it on four new disks of four.

**Cause.** A replica that catches up executed each block as soon as it had committed it, and learns of the upgrade only at the later record. The outcome was discarded then, but the jar could first loop or exhaust the heap.

**Fix.** While a replica is `syncing`, it runs a jar on a newly fetched block only once a committed checkpoint certifies that block's execution. Blocks that it had at its start run as before.

**Failed attempt.** Deferring the blocks of the upgrades in the replica's `EpochChain` changed nothing (four of four), because a short log's boundaries are not fetched ahead of its blocks.

**Not covered.** A replica that was down during the repair, with the block already on its disk, runs the old jar before it hears from a peer. `CrashLoopGuard` bounds that.

**Tests.** The script, and `BlockRunnerTest` for the executor's part. **Cost.** A replica executes the last few blocks of a jar only after it has caught up; not measured.
