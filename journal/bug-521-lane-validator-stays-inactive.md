# Bug 521: a replica stays out of its lane (open)

`simulate --seed 2696` and `--seed 4684` violate `AllReplicasRecover`. Both have a power cut and a rolled-back machine.
One replica votes in tier 2 and follows the log, but is still inactive in its lane after 30 base timeouts. The cause is
not traced. The other 9,998 runs of that campaign held: seeds 1 to 6000, 20001 to 23000 with `--governance`, and 30001
to 31000 with `--governance --disk-loss`.
