# Running a union's own jar

## Problem

[The interface](application-interface.md) existed, but a replica ran only the ledger. Running other people's code adds failures that all replicas share, and the
only remedy, governance, runs on the same log. So ordering must survive whatever the application does.

## Loading

Jars are found by hash in one directory beside the genesis file. A key in the replica's config was the first plan, but `audit`, `propose` and the lab would each have needed
an option too. A replica needs every jar of the history at its start, since a new disk executes all of it. Restoring or verifying a state runs no application code: verification
runs on the protocol thread, where a loop in a static initializer would stop the replica.

Outcome codes of a jar collide with the ledger's: the example's `queued` is the ledger's `malformed`, and a jar's code 0 could be a rejection. So a verifier decides from the boundaries
which of the two executed an index, and demands a schema proof for a jar. The schema table first let an upgrade replace a row. An old rejection could then be proven under a new
success's name, so a declaration can no longer change.

## Replacing a jar that has stopped execution

| First design | What replaced it, and why |
|---|---|
| The proposal names `replaces_from_height`, and a block rule checks it | A flag. The height is by definition one above what the record's own checkpoint certifies. That needs no block rule, is safe on a running log, and signatures that took days cannot become void |
| Replicas truncate their stored outcomes | Outcomes and events stay in memory until they are certified, which is at most 64 blocks. Truncation would have had to be crash-safe, in every span, beside a running scrub |
| Summaries carry a generation, so that the protocol thread can drop stale ones | No state between that height and the record is ever certified. That also rules out a snapshot from within the range, whose receiver would not know of the record yet |
| `audit` reads the boundaries ahead | It executes a block only once a later one certifies it. Reading ahead on a disk means reading the log twice |
| A watchdog aborts a slow block | It only reports. A paused process or a slow disk would otherwise stop a healthy replica, and a late result is as right as a prompt one. The thread is abandoned when the record arrives |

Instrumenting backward branches would end most loops instead of abandoning them, but not those inside the JDK, so abandoning is needed in any case.

Heap exhaustion ends the process, and nothing in it can record why. A marker around every block would make each `kill -9` look like one. The marker therefore covers only blocks that were
committed but uncertified at the start, which take milliseconds in a healthy cluster. It costs a second crash.

**What the design missed: non-determinism,** an author's likeliest mistake. A simulator test gave each replica another state. Every leader proposed its own digest, nobody voted, and no
block committed again, so governance could not act. Having only the record's block repeat the old state is not enough, because its submitter needs a fresh commit first. Each status
now has 32 bits of the digest, and a leader proposes a state only if a quorum has not contradicted it.

## Events

| Option | Why not |
|---|---|
| A record for each block, with an index file for each member | 300 index files and 300 accumulator files for each span, each to be synced, repaired and pruned |
| A certificate and a state proof in every file | About 150 KB for each, and a reader still needs the current head |

Each certified state appends one group, sorted by member, with that member's accumulator peaks. A path to the current root then needs nothing older than the batch, so
pruning deletes files, and a replica that has started from a snapshot can prove its batches at once. Damaged events below the snapshot are not recomputed.

## Snapshots

Chunks stayed a `List`, but one that encodes or reads on access and knows the sizes. An iterator would have needed a cursor for each peer, and a pass over the whole state before
each offer. A download is now verified without building a trie: consecutive proofs must meet at one node. States up to 16 MiB stay in the log record, where the existing repair covers them.

## The example

`QueueBenchmark` showed a quarter of the offsetting time in `HashMap`'s tree bins. An account is two small integers, and `Long.hashCode` is their exclusive or.
Most of the rest is look-ups of absent rows, each of which descends the trie.
