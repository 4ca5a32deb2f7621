# Journal

Each entry has a problem, the options with their numbers, and what failed. It describes the code of its time; the [docs](../docs/README.md)
describe today's. [bugs/](bugs) has the notes on single bugs, by number.

## Key decisions

- [The redesign of the core for 0.6.0: what stands, and what remains](core-redesign.md)
- [Committee sizing](committee-sizing.md)
- [The shape of the agreement engine](engine.md)
- [One owner for flow control and repair](flow-control.md)
- [Credits instead of inferred load](credits.md)
- [Two ways to feed a lane](lane-feeding.md)
- [One view timer](view-timer.md)
- [Finding a dead or slow leader early](early-leader-change.md)
- [Shortening the commit path](commit-path.md)
- [The voting path of tier 2](voting-path.md)
- [Certifying outcomes promptly](prompt-outcomes.md)
- [Every start is possibly stale](every-start-is-stale.md)
- [A gateway forgets a key only if it refuses its retries](permanent-keys.md)
- [Revoking bundles by term and generation](bundle-revocation.md)
- [Old disks, and too many lost ones](recovery.md)
- [Copying a stalled log only after a plan](copying-after-a-plan.md)
- [The store: one log, buffered writes, derived indexes](storage.md)
- [The application interface](application-interface.md)
- [Observers and standby sites](observers.md)
- [Deleting history](retention.md)
- [A member's own feed](member-feeds.md)
- [The directory of agents](agent-directory.md)
- [The redesign on many machines](many-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [The reproduction scripts on 0.5.0](reproductions-of-050.md)

## Other entries

- [Archive and audit](archive-and-audit.md)
- [Importing an archive instead of adopting it](archive-import.md)
- [Readiness and the rate of backfill](backfill.md)
- [The baseline](baseline.md)
- [The cost of a bundle, and the linger](bundle-signatures.md)
- [Large bundles in chunks](chunks.md)
- [Client SDK](client.md)
- [Credits and hedges at the client](client-credits.md)
- [A commit vote without data](commit-votes.md)
- [Congestion collapse](congestion-collapse.md)
- [Containment: what the liars achieved](containment.md)
- [Splitting the core](core-split.md)
- [What the fixes of 0.3.0 cost together](cost-of-fixes.md)
- [Damage on every disk at once](damage.md)
- [Design review](design-review.md)
- [Reading the code that handles money](reading-money-code.md)
- [Direct writes](direct-writes.md)
- [Dissemination at full load](dissemination.md)
- [What grows with the membership in dissemination](dissemination-at-1000.md)
- [Measurements of releases 0.1.0 to 0.3.0](earlier-measurements.md)
- [One scheduler for the upload](egress.md)
- [A cheaper epoch change](epoch-change.md)
- [A faster restart](fast-start.md)
- [Fault matrix on real processes](fault-matrix.md)
- [The first seconds of a fault](fault-onset.md)
- [Runs on 120 machines during the redesign](fault-runs.md)
- [What tier 2 and a view change add to a fault](faults-in-tier-2.md)
- [The last seconds of a failover](failover-tails.md)
- [Remedies for slow failovers that were not kept](failover-attempts.md)
- [What kept a packed lab down](packed-lab-feedback.md)
- [A packed lab after a power cut](packed-lab-restart.md)
- [Freshness, absence and tokens before the send](freshness.md)
- [Gateway](gateway.md)
- [Encrypted records](encrypted-records.md)
- [Every instruction through the gateway](gateway-instructions.md)
- [Limits of the gateway that remain](gateway-limits.md)
- [Governance](governance.md)
- [The cost of an instruction on one replica](ingest.md)
- [ISO 20022 and encryption](iso20022.md)
- [The replicas' JVM options](jvm-options.md)
- [The lab](lab.md)
- [Tier 2's leader at 300 machines](large-fan-out.md)
- [Where the p99 and the CPU go](latency-tail.md)
- [Replacing leaders and hubs at full load](leader-changes.md)
- [Returning the lead to the leader region](leader-transfer.md)
- [Suspicions that were tried without a find](leads.md)
- [Open leads and gaps in the tests](open-leads.md)
- [New members start as learners](learners.md)
- [Assumptions about libraries and the file system](library-assumptions.md)
- [Load generator and history checker](load-generator-and-checker.md)
- [Making the load simulator explain real clusters](load-simulator.md)
- [Files that change under a replica, and the same damage everywhere](lost-blocks.md)
- [Lying hubs of a lane](lying-hubs.md)
- [Lying leaders](lying-leaders.md)
- [A Merkle key-value state](merkle-state.md)
- [How many messages a second one real machine can take](message-rate.md)
- [A state of 100 million rows](row-trees.md)
- [Fuzzing running replicas](message-fuzzer.md)
- [Model checking the engine](model.md)
- [Founding, monitoring and packaging](operations.md)
- [Flow control](overload.md)
- [One pace, spare lanes, and the backlog of an outage](pace.md)
- [Pacing, and one busy member](pacing.md)
- [300 replicas on one machine](packed-machine.md)
- [A budget for each peer and member](peer-budgets.md)
- [Resuming after a power cut](power-cut.md)
- [Checking the promises on a real cluster](promise-check.md)
- [Protected keys](protected-keys.md)
- [Reading the core against its promises](reading-the-core.md)
- [Receipts, block times and statements](receipts-and-statements.md)
- [Receivers choose their relay parents](receivers-choose-parents.md)
- [Relays that measure their own queues](relay-congestion.md)
- [Which relay and repair rules a promise needs](relay-rules.md)
- [The speed of replay](replay.md)
- [Why a replica uses more CPU than in 0.3.0](replica-cpu.md)
- [The reproductions and the recorded check after the redesign](reproductions-after-redesign.md)
- [Running a union's own jar](running-a-jar.md)
- [History for years](s3-archive.md)
- [The ledger's rules for a settlement day](settlement-rules.md)
- [Signatures](signatures.md)
- [The simulator, and the protocol bugs that it found](simulator.md)
- [Snapshots and backfill](snapshots.md)
- [The state digest](state-digest.md)
- [The baseline of `bench stress`](stress-baseline.md)
- [Submit failover](submit-failover.md)
- [The time of `.ci/run`](test-time.md)
- [Throttled lane leaders](throttled-lane-leaders.md)
- [Peer transport and threads](transport.md)
- [Limits of agreement that no fix can remove](unavoidable-limits-of-agreement.md)
- [Limits of trust that no fix can remove](unavoidable-limits-of-trust.md)
- [Upgrades, governance keys and safe membership changes](upgrades.md)
- [Votes ahead of batches, and the mark](votes-ahead-of-batches.md)
- [Restarting cold replicas](warm-start.md)
- [Where the time goes in release 0.5.0](where-the-time-goes.md)
