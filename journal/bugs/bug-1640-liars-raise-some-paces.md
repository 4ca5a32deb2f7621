# Bug 1640: a lying third raises the pace of some correct replicas (open)

**Found by** calculation, after the pace became the median of the peers' reports. No liar of the lab plays it.

**Cause.** Liars that answer probes late are the majority of 14.5% of the samples of nine. Those correct replicas report a high delay in good faith, so 43% of all reports are high, and they are the majority of 33% of the samples.
Those replicas' timeouts grow by up to 3 s. The others are only 45% of the membership, so a majority of timeout votes against a lying leader can be that much later. Below 16 members, liars are the majority of no sample.

**Proposed fix.** Take the lower of the peers' median and the replica's own delay. Liars then need the majority of a replica's own sample, which leaves 57% of the membership unaffected. It shifts the trace of every overload, and has been run only in `PaceMonitorTest`.
