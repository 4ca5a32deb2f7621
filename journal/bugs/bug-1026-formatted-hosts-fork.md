# Bug 1026: hosts that were formatted again started a second log

**Found by** an independent model tester. Three hosts of four were rebuilt with `format` while the intact one was down. They resumed by a roll call, and gave index 0 to another payment.

**Cause.** A formatted disk was trusted, and the only guard against a second `format` was a file on the lost host.

**Fix.** `format` stores the flag *unconfirmed* in the recovery marker, and the first recovery in tier 2 clears it. Such a disk resumes only by a roll call that all validators have signed for the genesis. The aggregators already formed that signature, so the start stays linear. The disk is no witness of a term, and a plan lists it as lost. `--allow-absent-founders` omits the flag, as do the lab and the simulator's usual machines.

**Designs that were dropped before any code.** Making the disk stale at the first certificate does not help while no running replica knows one. It would also make each slow founder announce its start to all members.

**Two gaps,** found by an independent model tester. An emptied disk completed the roll call of three formatted ones, so a stale disk that knows no certificate no longer answers. And an import into a formatted directory copied nothing, so it now marks that directory as lost first.

**Test.** `FormattedDiskTest`.

**Cost.** A founding waits for its last member, which must have formatted. A late founder cannot complete a stalled bare quorum without a plan. Release 0.4.0 cannot open a directory that has the flag.
