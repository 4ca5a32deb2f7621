# Bug 1388: a rerun of a large `submit` can time out over a slow link

Open, also in 0.4.0. **Found by** the script of an earlier bug, `retry_slow_link_livelock`, on a busy machine.

**Symptom.** A saved run of 2,000 files of 10 kB is repeated over 20 Mbit/s. It downloads 108 to 152 MB for those 20 MB, and at about 150 MB it reaches `--timeout-s 60`, with 1,687 to 1,943 instructions confirmed.

| Build | Runs that timed out |
|---|---|
| 0.4.0 | 2 of 4 |
| `a452cb24` | 1 of 4 |
| `5b7414e7` | 2 of 4 |

**Cause.** Not traced. The link is saturated throughout, so the question is why each instruction's bytes arrive five to seven times.

**Fix.** None was tried, and there is no test.
