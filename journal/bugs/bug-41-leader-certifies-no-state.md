# Bug 41: one leader locked out new clients, balances and outcomes

**Found by** an independent model tester.

**How it showed.** The disk of tier 2's leader hung. Empty blocks kept committing, but no client could connect, and nobody complained. A
lying leader had the same effect under load, by certifying a state only every 32 blocks.

**Causes.** A leader proposes only states that it has executed, and no rule timed that. And `UncertifiedStates` kept the six oldest states,
while the leader may name any.

**Fix.**

- `CertificationMonitor` times each state from this replica's own execution. The limit, 64 block intervals and the order deadline, is about
  what a leader's execution could already lag under load before it had to leave out a batch.
- A leader whose disk hangs resigns in both tiers, and claims no view ([bug 42](bug-42-hung-disk-ready.md)).
- All uncertified states are kept while they differ by at most 768 MiB. States share unchanged pages, so empty blocks cost nothing.

**Rejected.** Always keeping the 17 states that the lag limit allows. By calculation, uniform load at full rate on a large ledger changes 200 MB
between states, so that would turn a lag into an exhausted heap on every replica.

**Large ledgers.** A liar could still name only states that were not kept, if the uncertified ones differed by over 768 MiB. Within 64 blocks that takes
more than five million accounts under uniform load near the full rate. To do so it must skip every kept state, whereas a correct leader names about each state in turn, however far it lags.
So a replica complains once a leader has skipped twelve kept states and none was served in between. `SparseStatesTest.aLeaderThatCertifiesOnlyDroppedStatesIsReplaced` fails without that rule, and
`.aCorrectLeaderStaysAlthoughExecutionLagsEverywhere` guards against false alarms. Reads wait for two such certifications, so about 128 blocks at most.
Computing a dropped state again was rejected by reasoning: the liar would stay, and could double every replica's execution at full load.

**Tests.** `HungDiskTest.anIdleLogReplacesALeaderThatCertifiesNoState` and `LedgerExecutionTest.aStateIsServedHoweverManyUncertifiedOnesPrecedeIt`
fail without the fix. `HungDiskTest.aLeaderWithASlowDiskStays` guards against false alarms, with syncs of 5 s.

**Cost.** Up to 768 MiB of heap while certification lags. Reads wait about 8 s before such a leader is replaced. A custom `StateMachine.Snapshot`
must implement `getChangedBytes`.
