# Bug 1510: keys on a tmpfs took the high-water mark with them

**Found by** an independent model tester, who copied the keys to a tmpfs before each start, as an init container does. The mark was written beside them. After clean restarts of two members of four,
both disks were untrusted, and the log stopped. `status` showed only `recovering`.

**Cause.** The choice of the mark's directory asked whether it is writable, and not whether it lasts. `format` also bound the first mark to the key file, which the next copy replaced.

**Fix.** A directory on a tmpfs, a ramfs or an overlay does not qualify, unless the data are on the same file system. The mark then goes beside the data, as it does for read-only keys.
The new key `mark_directory` names another volume, and is refused if it is volatile or missing. `status` names the likely cause when recovering replicas leave no quorum. Test: `MarkDirectoriesTest`.

**Not chosen.** Refusing to start would have stopped such replicas at the activation of this release, when they switch builds by themselves.

**What remains.** An ephemeral volume on an ordinary file system cannot be told from a lasting one. It needs `mark_directory`.
