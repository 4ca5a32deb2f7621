# A commit vote without data

A lane's batch was committed by the certificate of a later batch, so its second phase waited for the next interval and for that
batch's body. The leader now announces each certificate, and members lock on it and sign.

| Choice | Reason |
|---|---|
| A commit vote is an ordinary vote statement that commits its own proposal | A second signing domain needed a second kind of certificate in blocks, evidence and the stored format |
| Only for a certificate above the lock, on the chain of the last vote | Otherwise a correct member could sign two proposals at one rank and be named a double signer, or find a signature above its stored last vote and distrust its disk |
| Later batches still commit earlier ones | That is the retransmission, and the path for validators that are still recovering. An empty batch follows only if the votes take more than a round trip |

In the load simulator (300 members, 48 MB/s, seed 3, one run each), p50 fell from 598 to 537 ms and the worst second's p99 from 857 to 803 ms.

**Wrong guess.** We blamed the new messages for a loss of goodput at twice the capacity of 100 slow machines. For seeds 1 and 2 it was 13.6 and
10.6 MB/s without commit votes, and 13.8 and 11.2 with them. Allowing only one outstanding request made it worse: 12.7 and 10.4.

The model's first run reported a violation. Its symmetry reduction swapped two validators without their commit votes.
