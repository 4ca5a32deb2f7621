# Upgrades, governance keys and safe membership changes

**Problem.** Reading the code showed two ways for a governance record to stop the log, and two tests then
reproduced them on the release. With one of four members down, adding a fifth raised the quorum to four. A removed
leader could hold the only commit certificate of its removal, and refused to restart. Also, 300 banks had no way to
change the wire protocol together, and a replica's online vote key approved new money.

## Decisions

Only the chosen designs were built; the others were rejected by reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who checks that a quorum survives a record? | The entry replica asks the continuing replicas once, and refuses with their ids | Every voter: n² messages, and a waiting record would block the one that removes the dead member. It gains nothing against a liar, who can answer and then fall silent. Transport liveness: a connected replica may still be recovering |
| Which quorum? | The larger of the old and the new one | The new one alone: the remaining replicas could not commit the boundary again without the leaver |
| When does a replica fetch boundaries? | After two timeouts without a commit | The earlier rule also needed a rejected connection or a minute, and a removed leader causes no rejection |
| How do released hashes survive new fields? | An absent field encodes as no bytes, a present one starts with `ff` | A second record type and file version: two decoders for ever |
| How does a replica change builds? | `execv`, which keeps the process id | Exiting to a supervisor: it adds the restart delay, and not every operator has one. A parent shell: SIGKILL would orphan the JVM |
| When does a lagging replica switch? | Once f+1 members have committed the boundary | On seeing its certificate: a liar could show it to half of the replicas, and split them between the builds |
| Is a governance key mandatory? | No, but the guide creates one, and it cannot be dropped | Having `keygen` create it: the key would be born on the replica's host, and released scripts would fail |

[governance.md](governance.md) argued that an offline key protects nothing, since a quorum of vote keys can certify
any boundary. That still holds. It overlooked the smaller case: one intruder supplied one member's approval.

## Measurements

Eight replicas in two committees ran `tierlog start` from the tarball. The staged build was the same code with
`ProtocolVersion.LATEST` raised to 3, and member 7 staged it 12 s after the boundary. Each run saved all 69,797
instructions at 2,000/s, and every process kept its id. `check history` passed P1 to P3, and reported the pause under P4.
Other jobs used the same cores in every run.

| Cores | Load average of 32 vCPUs | Longest time without a receipt |
|---|---|---|
| 6 | 74 | 24.0 s |
| 6 | 65 | 33.8 s |
| 12 | 82 | 25.7 s |
| 12 | 67 | 10.9 s |
| 12 | 68 | 16.9 s |

In the best run, member 2 took 0.5 s from the boundary to `execv`, 6.4 s to start, and 1.2 s more to recover its lane.
One start by itself cost 8.3 s of CPU time.

That experiment is now a step of `OperatorGuideTest`, and the tarball has an ahead-of-time cache. On 8 cores at a load average of 55 the
pause was 10.5 s, in one run. With all 32 cores, still shared, it was 5.0 s on `314ed443`.

With the readiness check, 600 seeds of `simulate --governance` held every invariant.

## What failed

- A replica that halts at a boundary requests no further poll, and its status was published only by a poll at
  least 50 ms after the last publication. It could thus report the old epoch for ever. Found by reading.
- Once recovery became faster than starting the gRPC server, the event `started` was no longer the first in the log.
- The production package first took its jars by name from the lab's class path, where Maven had chosen another
  version of one library. It now has its own resolution.

## To protocol version 4

The code that let gateways and plans of 0.2.0 run beside a later build was deleted. A review had named three preconditions for that, which operators were to meet first.

| Precondition | What became of it |
|---|---|
| Protocol version 3 is active | Governance raises the version only by one, and a replica checks a staged build's version. Both refuse with the expected number |
| One retention on 0.3.0, so that no key of 0.2.0 is live | Neither needed nor enough, since undated keys are now permanent. The old key mapping stays, for look-ups only |
| A new client key, to revoke old gateways' bundles | Not needed: version 4 orders no bundle of the earlier format |

Two allowances for 0.1.0 were to go as well, but stored data needs both. A replica that replays history pulls its batches through `MessageReader`, and those of 0.1.0 may exceed
the bundle limit. A directory of 0.1.0 may end with a certified boundary that `BlockProcessor` would otherwise refuse. The other mentions of earlier releases are decoders of stored files.

`lab up` activates the missing versions itself. A lab has no operators to do so, and its gateways would answer 503 for good.

Three runs had 4 replicas, a gateway of 0.3.0 and 64 retrying payers, all on 4 cores that other jobs shared. In each, the payee got exactly one credit for each key, every key replayed its index, and the audit passed.

| Upgrade | Keys | Longest time without a payment |
|---|---|---|
| Staged, and the gateway restarted | 9,464 | 33 s |
| Staged, with a new gateway started beforehand | 10,872 | 19 s |
| Gateway killed, `lab down`, the new `lab up` | 4,171 | 26 s |

The staged runs include 8 s in which the script waited on purpose, and the payers' timeout of 10 s. The old gateway paid nothing under version 4, but its requests hung instead of failing.
