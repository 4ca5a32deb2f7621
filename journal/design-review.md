# Design review

A model that wrote none of the code followed one instruction from `TierlogClient.submit` through `SubmitHandler`,
`EntryRouter`, `Lane`, `TopLayer` and `ReplyCollector` to `ReceiptTracker` and back to the SDK.

No module boundary is crossed twice. The server passes a bundle to the protocol thread once, and gets an admission,
a commit and a saved checkpoint back. Received and verified bundles have different types. A scan for runs of six
repeated lines found 322 pairs, 315 of them alike in shape only; the 60 longest held no logic worth sharing.

| Finding | Action |
|---|---|
| Seven readers of small files each had their own checks. The scan missed them, since each was under six lines | `SmallFiles` |
| `TierlogClient` also chose the replica for retries | `Submitters` |
| Two classes of `core` were named `StreamCounters` | One is now `ExecutedCounters` |
| One method had no caller | Removed |
| `Lane`, at nearly 600 lines, both holds a lane and decides when to pull. `puller`, `pullDelay`, `pushedHeight` and `lastPulled` would make a class | Open: the pull rules were being changed |
| `Lane` and `LaneValidator` call each other, and `Lane` reaches through it to the engine and to `ProposalSender`. `isMachineSaturated` searches all lanes for a fact about the machine | Open, for the same reason |
| The overload rules are spread over `Lane`, `LaneValidator`, `LaneWindow`, `LaneSelector` and `EntryRouter` | Open |

## As a new user

The README's `demo`, `package` and lab commands ran on a clean clone. Both guides ran through their tests, the
operator's from an unpacked tarball and without its `sudo` lines. Of the 100 `tierlog` commands in the docs, all
parse except five with placeholders.

| Finding | Action |
|---|---|
| The tarball had the TypeScript example but not the `gateway.proto` that it loads | It has the API definitions and the journal |
| The architecture page put a client's signature check on a bulk thread, and omitted the submit thread | Corrected |
| `gap-accepted.patch` no longer matched its context | Corrected. All 19 planted bugs were then caught |
| 146 variants of the config, trace, network, hosts and fault files, as editors and spreadsheets save them | None was misread or crashed. A trace with semicolons or tabs is refused, with a message that asks for commas |
