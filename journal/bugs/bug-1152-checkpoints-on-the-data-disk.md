# Bug 1152: a gateway accepted `--checkpoints` on the disk of `--data`

Fixed. **Found by** a review of the documented limits. One disk's failure then lost the member's pruned keys. A mount that had failed at boot had the same effect, without a message.

**Cause.** The docs said that the gateway cannot check this. It can compare the two device ids.

**Fix.** It exits with 2 if they are equal, unless it has `--allow-shared-disk` or `--lab`. Two partitions or subvolumes of one disk still pass.

**Test.** `GatewayOptionsTest.refusesCheckpointsOnTheDiskOfItsData`.

**Checked afterwards.** Without the check it fails.
