# Returning the lead to the leader region

## Problem

A leader stays until it fails, so a fault or a slow start left leaders in distant regions for the rest of the day. After a split on 120
machines p99 stayed at 620 ms instead of 398. A committee without a member of the leader region also drew its first leader from any region.

## Options

| Option | Verdict |
|---|---|
| The distant leader resigns | The next turn may be distant or dead too, and a liar never resigns |
| The leader names its successor | A liar could name an accomplice, or a turn that several liars follow |
| A reputation in the committed state sets the schedule | Other lanes' replicas would need that state to know a view's leader, and old blocks must verify with the old schedule |
| Validators vote for the round before a chosen member's turn (chosen) | No new message, certificate or safety rule. Views only have to ascend, so rounds may be skipped |

Signatures in commit certificates are the evidence of health, since every validator has them and nobody can forge them. The successor assembles
the certificate itself, so a dead one costs nothing. Absence is counted in commits and not in time, or an idle lane would never transfer.

## Results

Seven simulated transfers (28 members, 8 MB/s, three seeds of `pause:leaders`) took 56 to 152 ms from the claim to the first proposal. Three
at once raised one second's p99 from about 540 to 650 ms.

On 28 real replicas, one run each, p99 30 s after paused leaders, throttled leaders, a split and twins was 520, 526, 534 and 533 ms. Before those faults it
was 692, 654, 575 and 737 ms, in labs that were still warming up, so the ratio flatters.

## Limits

- A liar in the leader region that votes promptly gets the lead back, after 9, 17, 34 s and so on. Each time costs one more view change.
- A region's size stands in for its distance from a quorum. The configuration has no round trips.
