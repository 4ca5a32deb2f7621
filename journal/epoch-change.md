# A cheaper epoch change

**Problem.** A boundary discards the unordered batches and reshuffles every role. In a large cluster most of the new pairs have no connection, so the first bundles waited for
handshakes with the leader, the committee and the relays in series.

A trace at 120 simulated members, whose connections are always open, shows the rest. The boundary was proposed at 41 ms and committed at 201. The new lanes proposed at 209 ms, and
their first bundles committed at 484. The worst second's p99 was 922 ms, against about 650.

| Option | Verdict |
|---|---|
| Draw committees from the previous epoch's seed | It changes every verifier |
| Connect everyone to everyone before a boundary | No step may be all-to-all |
| Tier 2's leader announces the next seed (chosen) | Its signature is unique and known to it in advance. No format changes, and a lie costs only the head start |
| Announce only shortly before a scheduled boundary | Governance ends epochs without notice. Connections are never closed for idleness, so an early dial adds no more than one epoch's worth |
| Lanes that span epochs | Not built. It would save at most 270 ms once a day, and every block would name committees of two epochs |

The next committees are now known an epoch ahead. Safety never rested on their secrecy.

**The gain is not measured.** The simulator has no handshakes, and a lab on one machine has most connections already. `NextSeedTest` shows that every replica predicts the next committees and leaders.
