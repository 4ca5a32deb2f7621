# Bug 631: an idle gateway had only one usable checkpoint

Fixed: the writer checkpoints a table that has any record four times in a period, changed or not.

An independent model tester found it by reading. Two files are kept so that the older one can replace a damaged newer one. That works only while the log
has the records between them. An idle writer skipped its checkpoints, so those records were pruned, and it read only the header of its newest file, so it did not notice damaged rows.
One changed byte then kept every new standby from completing its table, and after the loss of the writer's table the member could never pay through a gateway again.

Verifying the whole file at each turn would still have left a quarter of a period with one copy. The skip was deleted instead, for four small records in a period.
