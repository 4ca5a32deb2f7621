# Bug 521: a replica stayed out of its lane

`simulate --seed 2696` and `--seed 4684` violate `AllReplicasRecover`. Both have a power cut and a rolled-back machine.
One replica votes in tier 2 and follows the log, but is still inactive in its lane after 30 base timeouts. The
other 9,998 runs of that campaign held: seeds 1 to 6000, 20001 to 23000 with `--governance`, and 30001
to 31000 with `--governance --disk-loss`.

**Fixed.** The replica met its own forgotten vote in a certificate of a later view. Locking on that certificate raised the stored view first, so the engine skipped
its view change and kept the old leader, which was the replica itself. The engine now enters the view first. Our first guess, the fix of bug 452, was wrong. `RecoveryTest` has the case.
