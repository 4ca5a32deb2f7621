# The cost of a bundle, and the linger

Every replica verifies every bundle's signature, so clients linger to make fewer bundles. The aim was cheaper signatures, and then a shorter linger.

## Batch verification: not built

| Library | Batch API | µs for one signature, 300 keys, three runs on a busy guest |
|---|---|---|
| AWS-LC through ACCP, in use | None | 43.6, 40.9, 39.9 |
| Bouncy Castle 1.87, with decoded keys cached | None that we found | 88.1, 76.0, 74.2 |
| ed25519-dalek, and a Java fork of curve25519-elisabeth | | Not measured: neither could be downloaded on the test machine |

Projects that have integrated a native batch verifier report a factor of 2 to 2.4. ACCP was 23% of a replica's 0.81 core in `bench ingest` at 120,000/s and
4,300 bundles/s, so the gain would be about 0.1 core. The price is a native build of our own, and a change of the validity rule. A batch is only deterministic with the cofactored
equation, while AWS-LC's is cofactorless. So single checks, audits and the offline verifiers would have to change for new epochs and keep the old rule for old ones. Falling
back to single checks after a failed batch is not enough: a member can craft a signature that passes one equation only.

## Repeated verifications

An entry replica verified its own bundles again in their batch, and all replicas did after a hedge or a change of leader. A table of 16,384 digests removes that. On an entry replica of
`traffic/small-bundles`, the first verification was 4.6% of the CPU samples, which is what the second cost too. At 300 members a replica's own bundles are a three-hundredth on
average, so nothing is gained without faults. The gain was not timed by itself.

## Wake-ups and system calls: unchanged

The kernel had 11% of the samples in `bench ingest` and 16% in `traffic/small-bundles`. In the latter, the protocol thread, the bulk loop and the verifier had 8% together, which includes the lab's timers.
Of all system calls, 58% read the thread's CPU clock for the peers' budgets, but no such symbol was among the top eight of the kernel, which end at 0.3%. No change there could gain more than a few percent.

## The linger

A cluster makes one bundle per member and linger. At 300 members, the 0.81 core above is for ten blocks a second, and tier 2 now makes about thirty, so the 75 ms stay. Small clusters
linger as long as one of 50 members, so we tried a linger in proportion to the members ("Shorten the bundle linger of small memberships"). Eight replicas, continental network, seeds 1 to 3, alternating:

| p99, ms | 50 ms | 10 ms |
|---|---|---|
| 8,000/s on 14 cores | 481, 455, 461 | 443, 434, 425 |
| 20,000/s on 8 cores | 592, 448, 461 | 545, 501, 545 |

The host was busy during the first pair. With one core for each replica, the further bundles cost more than the shorter wait gains.
So it was reverted. Three pairs with four cores for each replica were void, because the host withheld about half of the CPU time. A later run of that case [gained 13 ms](latency-tail.md), so it now has the shorter linger.
