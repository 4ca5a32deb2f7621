# Every start is possibly stale

**Problem.** A disk that matched its mark voted once one committee had answered, even where its nonce was about to commit. Each rollback that slipped through had
gained its own rule, and ten mechanisms decided whether a replica may sign. Bugs 2, 133, 283, 310, 335 and 342 were open. [The manual](../docs/reference/recovery.md) has today's rules and the proof.

## The checker was blind

The planted bug `wiped-disk-trusted` passed 500 seeds. The first guess was that disk claims masked it. With their check patched out too, 40 seeds still passed.
`RecoversBeforeSigning` took a replica as recovered once it *held* a proposal with its nonce, and an emptied replica has that by the time it has caught up.
Once the invariant demanded the commit, 5 of the same 40 seeds failed.

## When may a nonce be skipped?

| Option | Result |
|---|---|
| Never, or only when all `n` answer | Safe beyond `f`, but one absent member makes every power cut manual |
| After a local timeout | Rejected on paper: a replica with a slow link would skip its nonce in a running cluster, and every power cut would pay the timeout |
| Each replica asks a quorum | All-to-all |
| An aggregator reports unsigned answers | One liar could invent them |
| Each answer signs its own highest certificate | One pairing for each distinct answer |
| **Validators sign the aggregator's certificate, and only while stalled** | One aggregate proves the stall, the freshness and the highest state. Starting validators answer at once |

`ColdStartTest` simulates 96 members on the continental network, with one seed. New instructions are saved 1,091 ms after a power cut if all return, 2,220 ms if a third stays away,
and 1,542 ms after one restart in a bare quorum. Tier 2 had 8 and 6 aggregators. In 100 seeds of `simulate --disk-loss`, which end with a power cut, the median recovery
rose from 425 to 762 ms, and the maximum from 2,146 to 2,970 ms.

With 1,000 members the same power cut took 2,095 ms with 8 aggregators, and 4,246 ms with 5 while 320 stayed away. That leaves little of the 5 s for a backlog.

## Which process is later?

"Any later nonce of my member fences me" fails: a liar can propose the nonce of a dead predecessor again, and stop every replica that has ever restarted. A nonce therefore carries the height at which it
was drawn, and counts only if that is not below the commit of the running process's nonce. The 32-bit tag of the earlier replacement nonces could be guessed in days by a leader, which was harmless while it only caused a query.
Now that a nonce stops a process, the tag has 56 bits.

## What was deleted, and what came back

Witnesses, endorsements, disk identities, the five disk statuses, the stored doubt and the second nonce are gone. Endorsements helped only if `n = 3f + 2` and exactly `f + 1` disks were lost, which now takes a plan.

The first version had no state at peers at all. Three cases of `SupersededDiskTest` then failed: an earlier host that installs a snapshot skips its successor's nonce, and completed a bare quorum. Waiting for the backfill would
have closed that, at the price of an outage as long as the backfill. So one piece of the claims stayed, as `StartRegistry`: peers keep a signed height, and only a replica that has skipped blocks asks for it.
No start waits for peers to store it, so it is evidence and not a guarantee. Unlike the claims, it is not part of the proof.

The check of nonces in batches came back too, because replaced processes that received no blocks kept voting in their lane.

The message fuzzer found that two members with the same secret recognised each other's nonces. The tag now covers the member id.

The model first reported a violation of the fence with commit votes. It lacked the rule that a commit vote needs its proposal's chain, which the code has.
