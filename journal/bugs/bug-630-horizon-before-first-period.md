# Bug 630: one liar could prove a horizon that no correct replica would ever reach

Fixed: a horizon's proof needs a retention period in every epoch from its base to its expiry.

An independent model tester found it by reading. A correct replica stores base snapshots only while a period is set, so a first period
deletes nothing for that long, and governance can revoke it meanwhile. The proof checked only the period of its *expiry*. One certificate of
an epoch with a period thus turned any old certified state into a valid horizon, for ever.

With that proof, one replica made clients fail with "below the retention horizon" for history that every correct replica kept. `RetentionCommandsTest`
shows this. Audits, imports and a replica whose backfill has stalled use the same check, and the last would have dropped its own history below that horizon.

Asking `f + 1` peers before taking a horizon was considered and not built: after the loss of several disks, only one peer may have a horizon.
