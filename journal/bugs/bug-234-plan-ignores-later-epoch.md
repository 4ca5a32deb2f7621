# Bug 234: a recovery plan ignored a replica in a later epoch

**Found by** two independent model testers, as remaining triggers of [bug 8](bug-08-plan-ignores-restoring-replica.md).

**How it showed.** Three of four members lost their data. The fourth had a later epoch, and either damage below that epoch's boundary, or no link to the others. Without `--ignore-member`, a plan dropped its saved instructions.

**Causes.** A replica whose boundary was detached found no lock of its log's epoch, and reported the genesis. And the commands treated a later epoch's report, which they could not verify, as no answer.

**Fix.** The replica reports its stored lock whatever its epoch. `propose`, `show` and `submit` refuse a report of a later epoch than the plan's.
Fetching the boundaries from every member was rejected on paper: `sign` would then refuse every plan that ignores such a member.

**Test.** `DiskLossTest.noPlanIsDraftedBelowAnEpochThatDamageHasDetached` failed before the fix.

**Cost.** A liar can claim a later epoch, and must then be named with `--ignore-member`.

**Limit.** A command that happens to fetch the later boundary from an ignored member refuses too. Stop that replica first.
