# How many messages a second one real machine can take

**The question.** The model of the new core gives the busiest of 300 replicas about 5,000 messages a second each way, and 5,900 with 1,000 members. [An earlier run](large-fan-out.md) saw at most 3,900 packets
a second enter a VM. If that limit holds, the block interval and the relay's gossip must be longer than planned. One machine cannot answer this, because the cost lies in the VMs' network.

**Method.** A C program on one VM sent messages of 256 B in bursts of 25 over 300 TCP connections, and twelve one-core VMs echoed them. The round trip was 24 ms and the MTU 60,000 B. Beside them,
twelve connections carried 48 MB/s each way, which is a replica's share of the log. Each step ran for 5 s, once on each of three AMD EPYC guests. Cores are the whole VM's, with its user-space tunnel.

| Messages a second, each way | 500 | 1,500 | 5,000 | 8,000 | 12,000 | 20,000 |
|---|---|---|---|---|---|---|
| Four cores, two VMs: p99 in ms | 31, 29 | 27, 28 | 27, 43 | 27, 36 | 28, 53 | 31, 44 |
| Their cores | 0.36, 0.47 | 0.45, 0.50 | 0.55, 0.92 | 0.85, 1.03 | 1.23, 1.23 | 1.67, 1.60 |
| Two cores: p99 in ms | 35 | 35 | 48 | | | |
| Its cores | 0.57 | 0.69 | 0.91 | | | |
| Two cores without the log's bytes: p99 in ms | 29 | 28 | 38 | 42 | 39 | 55 |
| Its cores | 0.08 | 0.18 | 0.53 | 0.81 | 1.07 | 1.20 |

The empty cells ran into the run's time limit.

**The limit does not hold today.** Four cores took 20,000 messages a second each way, and the median round trip stayed at 25 to 26 ms. Messages cost CPU instead: 60 to 110 µs for one sent and one received, before TLS and Java.
So 5,000 a second cost the busiest replica about half a core, and each 100 a second of gossip costs every replica 0.01 core. On two cores that decides the rate, so count messages in the CPU budget.

**Not covered.** There were twelve peers, not 300, and the tunnel may cost more with many. The hosts withheld at most 0.36 core.
