# The speed of replay

## Problem

On 120 machines at 120,000 instructions/s, 10 of 12 restarted replicas still lagged 24 s after an outage of 12 s. They were no
faster once a further third had crashed and the log stood still, so p99 reached 30 s.

## Cause

We suspected the serving budget, and then the cold JVM. A trace of every request on 35 machines showed neither: the
restarted replica used about one core, and mostly waited.

1. An answer ends at 4 MiB. An incomplete one had its sender avoided for 32 times its duration, so replay used up its near peers
   (80 ms an answer) and went on to distant ones without a connection (500 to 1,000 ms).
2. Those requests timed out after 308 ms and were answered twice. Duplicates spend the repair budget, and the timeout is then 1.8 s.
   Each dead peer cost that much, in each lane separately.
3. Lanes ran at most 32 blocks ahead, and only to the end of the current 64 while later blocks were missing. One waiting lane
   stopped all.
4. After four refusals a server queued the request, which then timed out as well. Twelve lanes reach four at once.

## Results

Simulated: 28 members in 4 lanes, 48 MB/s, an outage of 6 s, one seed. Each cell is the time until all restarted replicas are within 16 blocks.

| Version | Three restart | and five others crash | or fall silent | Eight restart |
|---|---|---|---|---|
| Before | 5 s | Over 9 s, no gain | Over 9 s, no gain | Over 9 s |
| Own region first; timely answers are not avoided; a lost connection ends a request; 32 to 64 blocks ahead | 5 s | 6 s | 8 s | 8 s |
| Also refusals for two timeouts, and a serving budget of the log's rate instead of two thirds | 3 s | 6 s | 5 s | 7 s |

The changes within a row were not measured apart. p99 moved by less than 0.1 s. Earlier simulations had missed the fault because none
reported a lag, and none failed further peers during a replay.

On 35 four-core machines, ten replicas that had been killed for 12 s then replayed at about 88 MB/s beside a log of 48, with p99 within
1.4 s. One of the ten, whose VM showed steal time in a later run, reached only 75 MB/s. That is one run.

## Open

A replica with hardly any current peers in its region gets about 17 MB/s for each lane, since one request is outstanding. With five lanes, three such
replicas gained nothing on the log through repeated power cuts and their drains. A peer's first answer includes the handshake and slow start, and so gets it
avoided just when its connection is fast. Allowing that answer a target delay, or pipelining requests, was not measured.

## A narrow link (bug 1512)

A replica with twice the log's bandwidth, 140 ms from its peers, never repaid an outage of 20 s. The first suspects were timeouts and duplicate answers. The main cause was simpler: its lane's leader kept pushing batches that it could
not store, which took exactly the spare half of the link.

Each row includes those above it. The simulated case is the first of `NarrowLinkReplayTest`, which starts 500 blocks behind, on one seed. The real one is `benchmarks/wide-area/run catch-up`, once each on shared cores.

| Change | Simulated: blocks behind after 30 s | Real TCP |
|---|---|---|
| Release 0.5.0 | 606 | Not ready after 60 s, with two or three snapshots |
| No pushes during a replay; a snapshot from 30 s of lag instead of 12 | 246 | |
| Batches 96 blocks ahead instead of 32 to 64; blocks fetched before they run out; a slow source is kept | 44 | 387 behind after 49 s |
| The next request overlaps the answer; longer timeouts for distant peers | Caught up after 27 s | Ready after 46 s |
| No padding for a minute after a lost connection | | Ready after 33 s. On busier cores 39 s, and once not within 40 s |

The link carried 1.8 MB/s of batches, so 26 s is the limit. The rest goes to dialling, slow start, and the pushes of the first second. The last changes (a longer time for a source's
first answer, and answers of 10 MiB) ran only in the simulator. An outage that is long enough for a snapshot was not measured on a narrow link.

At 48 MB/s and 140 ms, one answer arrives in each round trip. Answers of 8 MiB gave about 54 MB/s, which hardly gained on the log, so they now have 10 MiB.

**Wrong guesses.**

- *Send headers to any member that has not voted lately.* A distant replica that fetches each batch is always one behind, so it never voted again. The replica now asks for the pause, and the request expires.
- *Keep CUBIC when losses come from a full queue.* Three flows that started BBR at once had lost a third of their packets, and starved the votes' connections. But two of them carried padding and duplicates. Alone, BBR filled the link
  at once, while CUBIC was still at 1.5 MB/s after 45 s, with 439 blocks to go.
- *Resume with the parent's recent batches.* They repeated the last answer, filled the link, and pushed the replica back over the threshold, again and again. It now subscribes to new batches only, and fetches the gap.

While a replay fills a narrow link, its control connections still lose packets, and headers can be a second late. The replica cannot vote then anyway.

## Rejected on paper

- **Staying with any peer that sends new batches.** A corrupted committee can send a branch without end. An incomplete answer
  therefore counts as useful only while the log keeps growing.
- **Fetching as far ahead as memory allows.** The server reads each block up to the target for every request.
