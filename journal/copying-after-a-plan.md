# Copying a stalled log only after a plan

**Problem.** Bugs 136 and 102 had one cause. After the loss of too many disks, replicas copied each other's logs before any member had decided which log to resume.
Emptied disks counted toward the quorum that "knows of no plan", so four of seven copied a discarded log from one holder (136). A liar chose what every replica had committed when the plan was drafted (102).

**The earlier argument was wrong.** It called 136 unavoidable, because the run equals one without a plan in which the holder has the last copy. The runs are equal, but nothing obliges a replica to copy
in the second: the log cannot resume without a plan there, so the copy can wait for that plan.

| Option | Verdict |
|---|---|
| Count emptied disks only if all `n` members answer | Rejected on paper. It closes 136, since no copy of the resumed log is then left. A liar answers too, so 102 stays, and absent members still need a second mechanism |
| Each operator permits the copy on its own replica | Rejected on paper. It adds a round of commands for every member |
| Let a term start from a committed block without a certificate | Rejected on paper. The signers would have to forge a certificate or the engine accept an unsigned one, and peers cannot copy a log that ends without one |
| **Only trusted disks confirm a term, and a plan's processes confirm each other** | Chosen. No format of a plan or of the store changes |

Copying after the plan needed four further changes:

- A plan names replicas that are still in earlier epochs, and the commands ask every member for boundaries.
- A damaged replica reports the last certificate below its damage. The others used to copy that prefix before the draft.
- Without a lease from a live log, a replica commits a block only when it holds a certified block at or above it. Otherwise a lying source could leave every log without a base.
- A plan removes the boundaries that it gives up from the epoch chain. The shell fetches them from anyone.

**Wrong guess.** We expected a frozen replica's report never to change. A liar can still certify the last blocks on its disk, and so outdate a draft at most once for each of them.

**Cost.** The last copy of a log is not duplicated while the members sign. A recovery takes the copy's time after the plan instead of before it.
Three tests relied on the early copy (`SupersededDiskTest`, `ReplacedProcessTest`, `DiskLossTest`). They keep their faults, and now check the same logs after the plan or the absent member's return.

A liar could still supply its snapshot and nothing above. [Bug 102](bugs/bug-102-survivor-overrides-plan.md) has the later fix.
