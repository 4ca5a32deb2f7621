# Bug 5: a gateway reported settled payments as unknown

**Found by** an independent model tester, with pauses only. A standby was paused between its announcement and its fence. It resumed after
a later term had begun, fenced that term's writer and saved payments. For up to 2 s the fenced writer answered 404 for them.

**Cause.** Before it denied a key, a gateway proved that no later term existed. But the fence decides who owns the streams, not the term.

**Fix.** The writer proves its ownership instead: after a new commit, no stream is beyond what it has signed. A successor's payments start
a whole window above its claim, so they cannot hide among the writer's own. The look-up is then repeated. The same mistake applied to
`replayed` and `conflict`, which a stale writer took from a key that had expired and been used again, so they wait for the same proof.
A look-up that finds every key only compares with a replica's latest sequences. It names a real payment, but a lagging replica could let it
name a key's expired one. An upgraded gateway replaces a writer of 0.2.0, which has no such proof.

**Rejected without a run:** checking the term again after the fence. It is enough for this trigger, but leaves the answers dependent on the election.

**Tests.** `WriterElectionTest.deniesNoKeyAfterAFenceThatNoAnnouncementShows`, and `FinalAnswersTest`. That runs the real router, key index
and writer of three gateways under a seeded scheduler, with a model log, table and election, and checks each final answer against the log.

| Code | First failing seed |
|---|---|
| `fff5327`, with the test adapted to its interfaces | 0 |
| Without this proof for unknown keys | 16 |
| Without the fix of bug 14; 15; 16; 27 | 0; 21; 0; 0 |

**Cost.** A retry waits for one commit, and gets no answer during an outage. Medians of 7 sequential requests on an otherwise idle log of
4 replicas, in three alternating rounds on 4 shared cores:

| ms | Before | After |
|---|---|---|
| New payment | 138, 138, 138 | 126, 127, 130 |
| Its retry, at once | 5, 4, 4 | 442, 752, 733 |
| Then an unknown key | 1,003, 1,045, 920 | 110, 51, 64 |
| Then the known key | 12, 11, 9 | 16, 12, 15 |

The first proof after a payment waits for its certified state, so that wait only moved from the third row to the second.
