# Bug 133: a host that was left under 0.2.0 can still fork the log

**How it ended.** [Every start is now possibly stale](../every-start-is-stale.md), and a directory of 0.2.0 no longer starts until its operator has migrated it. The rest of this page is the earlier record.

**Found by** an independent model tester. **Open;** an upgrade step avoids it.

**How it showed.** Two of six replicas moved under 0.2.0. After the upgrade they started on their earlier hosts, beside two that had not yet run this version. Two payments settled at one index.

**Cause.** A move under 0.2.0 left no claim and no replacement's nonce, and the earlier directory matches its mark.

**Why no fix is possible.** The four hold the same bytes as in a run without the moves, where the others never return and they must resume as a bare quorum. It is the
[argument of bug 2](bug-02-superseded-disks.md#what-cannot-be-fixed). The return is noticed if a peer that answers has the current host's claim, or a replayed block has a later vote.

**Upgrade step.** Delete `mark-*` on every host that a replica has left. Its directory is then untrusted.

**Test.** `SupersededDiskTest.hostsThatWereLeftUnderThePreviousReleaseDoNotForkTheLog` is expected to fail.
