# Observers and standby sites

**Problem.** A regulator could follow the log only as a voter, which raised the quorum from 3 to 4 in a cluster of four. A second replica with a bank's keys
fenced the first, and moving a bank's address took two thirds of all signatures.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Who a standby is to its peers | A node id of its own, `1000 + m`. A switch exchanges the two sites' ids | One id with a flag: every `contains(self)` in both tiers would have needed it, and a missed one is a second voter |
| How a process changes its role | At the boundary, where it creates new engines anyway | A restart under the other id reopens the store, and must then commit a nonce, which needs a quorum without it |
| How an observer gets data | A long poll for committed blocks, then batches by hash, from one source. No lane or engine runs | The learners' way, a poll each round trip and then each lane's repair. It cannot be pointed at one source. Learners now use the new way too |
| Its proofs of freshness | It passes the nonce to a voter's client API, where it joins that voter's Merkle tree | A slot at the leader: a block's bound on nonces counts only validators. A turn in a voter's slot: that voter's own clients would wait for 400 hostile observers. Sending clients to a voter: the observer would not be a whole replica to them |
| Where authorisations live | In the configuration, by a boundary | A signed token at the handshake can only expire, and cannot be revoked |
| Replay | A record signs its epoch's first checkpoint, and ends that epoch | A counter for each member is more state, and the standby's nonce is valid for one epoch anyway |
| What a descriptor updates | A fixed site, primary or secondary | The site that votes: a thief could switch just before a rotation, and keep the stolen keys as the standby |
| The rate limit | A token bucket for each member, and 4 timeouts between batches | A shared bucket, which liars would empty before an honest bank's failover |

Two ways for one member to harm the others turned up while writing the rules, and `MemberRecordTest` covers both. It could void any proposal by authorising an observer with a
certificate from that proposal, so governance now removes such an observer. And a switch changes the vote key, which would have lifted a double signer's bar.

## Wrong guesses

- **Blocks from a probe are as good as any.** An observer asks a random voter now and then, to detect a source that withholds the newest blocks. The voter was always one block ahead of a standby, so the
  observer asked its standby for batches that it did not have yet, and left it. A probe's answer now counts only if it is a whole timeout ahead.
- **An answer uses the request's connection.** Replicas never dial observers, since one member alone chooses their addresses. But requests used the control connection and answers the bulk one. All simulations passed, and
  on real sockets no observer got a block. The long poll now uses the bulk connection.
- **The peer selector always moves on.** When every source has failed, it keeps returning the one whose backoff ends first. An observer stayed on one for 27 s. It now draws a random voter in that case.
- **An id names one site for the length of a call.** With a paused primary, `observer promote` took 1.6 s longer. Its download of boundaries learned of the switch, and sent its next request to the standby's id, which by then was the paused site.
- **A feed is a background transfer.** For a while it used the egress scheduler's lowest class, whose estimate of the upload starts at 2 MB/s. In a simulation at 48 MB/s an observer got about 3 MB/s, left each source before
  its estimate had grown, and ended with a snapshot. A standby would have done the same just when its primary had failed. A feed now has a stated budget instead, and an observer 80 ms from its source stays within about half a second of the log.
- **Some voter that does not lead is always left.** That holds for an observer, but a promoted standby that still lacks its boundary is itself one of the voters. With one of four down and the other two leading, it got no
  batches, and the log waited for it for good. Leaders now serve a member that the latest boundary has promoted.

## Numbers

docs/guides/observers.md has the runs. The median p99 with as many observers as voters was 1.07 times that without. A promotion took 2.9 to 4.8 s, which misses the aim of 2 s. In one run on a busy machine
the command submitted its record 2.5 s after its start, and the site voted 0.4 s later. Those runs applied their faults outside `bench`, so `check history` did not know that the isolated member's clients were cut off too, and reported P4 for them. The script now uses a fault schedule.

## Costs that remain

- A promotion needs a log that commits. Counting a new key before a quorum has ordered it would let two sites count at once.
- Each batch adds a boundary to every later receipt. With the default epoch, one lying member can add 12 a day until governance removes it.
- A lying voter that sees an honest `observer add` can list the same certificate first. The honest bank then needs new keys, and the liar has spent a record that names it.
