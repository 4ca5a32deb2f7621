# Bug 71: the tarball unpacked over the last release, and lacked libraries

**Found by** an independent model tester. Both releases had the directory `tierlog-0.1.0-SNAPSHOT`, so the later ran with the earlier's jars. On a host with only glibc, `governance keygen` failed.

**Cause.** The version was never raised. blst and RocksDB link libstdc++ and libgcc dynamically.

**Fix.** The version is 0.3.0, and the tarball carries both libraries.

**Test.** `TarballTest` ties the version to the changelog, and lists what the dynamic linker loads. Both cases failed before the fix.

**Cost.** The tarball needs a glibc that suits the packaging machine's libstdc++.
