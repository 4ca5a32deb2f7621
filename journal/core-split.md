# Splitting the core

`tierlog-core` had 202 files and 22,000 lines. `ReplicaContext`, a record of twelve services, reached 53 of them, so no
constructor showed what a class depended on. `LaneValidator` hosted the lane's engine, its intake, four inclusion watches
and the relay, so work on admission, on the commit path and on dissemination would all have edited it.

## Result

```
core <- dissemination <- mempool <- ordering <- replica
core <- execution <---------------------------- replica
```

| Seam | Between | Hides |
|---|---|---|
| `Mempool` | A lane's validator and its queue | Intake, batch builder, rate limit and the four watches |
| `BatchPublisher`, `LaneVoter` | That validator and dissemination, one in each direction | Relay, topologies and their reports |
| `CongestionControl` | Dissemination and flow control | Windows and rates |
| `BatchStore`, `BlockStore`, `SafetyStore` | Each writer and the store | The other writers' records, spans and salvage |

Each step kept the simulator's trace digests of seeds 1 to 8, and of seeds 1 to 6 with governance and disk loss. The
later renaming of terms was not compared.

## Options

- **Mempool below dissemination** would have needed no `CongestionControl`. But the watches and the entry replica read
  the lanes' held batches in many places, while dissemination asks flow control only ten things.
- **A context record for each module** would have been the same coupling under five names. One remains, `TierServices`,
  because the two engine hosts use ten services between them. They pass their parts single services.
- **An interface for `Mempool`** waits for a second implementation. Its parts are package-private, so the class is
  already the whole surface.

## What went wrong

My first version assumed that a replica always belongs to the committee of `epoch.getLane(self)`. A new member that
replays an epoch before its admission gets an arbitrary lane, and no validator. The unit tests and the plain seeds
passed. Only the digest of the governance seeds changed, which is why both sets are compared.

## Left as it was

`EngineConfig` still branches on the tier, `EngineHost` still has callbacks instead of returned effects, and `Replica`
still does wiring, routing, epochs and plans. The SDK's `getFloor` keeps its name, since programs call it.
