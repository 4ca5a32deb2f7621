# Bug 33: a plain `submit` paid twice when it was run again

**Found by** a model review of the promises. After a timeout or a crash, the same command took a new identifier.

**Cause.** Only `--token-file` left a record of a run.

**Fix.** A plain run records its token, under a digest of the cluster and the instructions, before it sends. It deletes the record once it has printed a final result. A plain run that finds the record of a run that has ended submits nothing, and prints the `--retry` that finishes it. The digest omits the expiry, which scripts compute anew. A lock on the writer id tells a running writer from one that has ended, so concurrent equal payments still work.

Resuming the earlier run silently was rejected: if the caller meant a second, equal payment, that would be reported as saved and never made. A run on another host, or one that is still running, cannot be told from a second payment without a name that the caller chooses, which is `--token-file`.

**Test.** `RepeatedSubmitTest` failed before the fix.

**Cost.** Three syncs for each run. The directory of the lock file must be writable.
