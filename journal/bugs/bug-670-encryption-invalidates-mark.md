# Bug 670: `encrypt-keys` before the first start made a formatted directory untrusted

The mark of `format` is valid only with the same file of the vote key ([bug 223](bug-223-snapshot-after-format.md)), and `encrypt-keys` replaces that file. If over a third of the founders did so, the cluster could not start.

`encrypt-keys` does not know the data directory, and overwriting the key in place could lose it in a power cut. It now writes `vote.key.identity`, which maps the new file's inode and creation time to the original's.
That does not match a copy of the key. `FoundingCommandsTest` covers both cases. An independent model tester found the bug.
