# Bug 1506: `keygen` wrote unencrypted keys by default

**Found by** an independent model tester, who compared the limits with the defaults. An operator who had not read the page on keys got five plain key files, and a plain governance key.

**Fix.** `keygen` and `governance keygen` need either `TIERLOG_PASSPHRASE_FILE` or `--plain`, also with `--from`. The operator's guide, and so its test, now runs with encrypted keys.
A lab's keys stay plain. Test: `FoundingCommandsTest.keygenWritesUnencryptedKeysOnlyOnRequest`.

**Not chosen.** A generated passphrase would have to be stored beside the keys, and would protect nothing. Letting `--from` inherit a plain directory's form would break fewer scripts,
but every bank of an earlier release would go on writing new plain keys without having chosen that.
