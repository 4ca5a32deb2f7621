# Bug 1401: a lagging replica called a new member invalid

**Fixed. Found by** an independent model tester, once, under partitions and membership changes: `INVALID_ARGUMENT: member is 8, expected 0 to 7`.

**Symptom.** No read of the SDK failed. The tester had sampled the SDK's last failure of a single replica, and the SDK fails over on that status.
But `log.proto` says that such a request can succeed on no replica, so a client of the gRPC API would give up.

**Cause.** `LookUp`, `GetNextSequences`, `GetBalance` and `ReadEvents` checked `member` before they waited for `min_index` and `min_height`.

**Fix.** For an unknown member they wait first, and fail with `UNAVAILABLE` if the replica stays behind.

**A failed attempt.** Waiting without a floor delayed the refusal by 10 s before the first commit, which an existing test showed.

**Test.** `ReadApiTest.aReplicaBehindTheFloorDoesNotCallAnUnknownMemberInvalid` fails without the fix. The case was not rerun on real processes.

**What remains.** A request whose floor does not cover the member's boundary still gets that status from a lagging replica, as `log.proto` now says.
`LookUp` and `GetNextSequences` have no `min_height`, so their floor cannot cover it until an instruction follows the boundary.

**Cost.** None for a known member.
