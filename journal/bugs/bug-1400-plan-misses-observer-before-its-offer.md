# Bug 1400: a prompt plan gave up the blocks of a running observer

**Fixed. Found by** a run of the test of [bug 1364](bug-1364-voter-has-no-connection-for-pulls.md).

**Symptom.** All voters are emptied beside a running observer, and `recovery propose --give-up-from-index 0` runs at once. The plan resumed from block 0, and named no absent observer.
On real processes with `--round-trip-ms 1000`, a confirmed payment was lost, and the observer exited with code 2.

**Cause.** The commands took the addresses of later replicas only from [offers](bug-1113-plan-ignores-unlisted-follower.md), which start four block timeouts after the last commit, and repeat every two.
They read the retained boundaries only for the changes to carry, so the plan even carried the record of the observer that it had not asked.

**Fix.** `BoundaryOffers.fetchKnownConfigurations` adds the latest retained configuration. Its replicas are asked, are named if they do not answer, and are valid for `--ignore-observer`.
The offered one stays, since a replica that the retained one has revoked may be the only holder.

**Failed reproductions.** With `--round-trip-ms 140`, an offer arrived before the command's JVM had started, also after a pause of the observer. One such run seemed to show the bug, but the script's shell had ended the paused observer with SIGHUP.

**Test.** Three cases of `ObserverPlanTest`, which drops all offers, fail without the fix. With it, the run on real processes kept the payment and the observer.

**What remains.** If the hosts have lost the retained files too, only an offer or `--bootstrap` shows the observer. A replica that the latest retained configuration has revoked also needs one of these.

**Cost.** Each recovery command fetches the retained boundaries two or more times more, and waits four block timeouts in each for a silent host. Not measured.
