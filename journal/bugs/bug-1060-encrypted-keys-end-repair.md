# Bug 1060: after `encrypt-keys`, a replica's own repair ended it

Fixed. An independent model tester found it. The guide allows `encrypt-keys` while the replica runs. The next repair of its store then ended it with exit code 2, which the shipped unit does not restart.

**Cause.** A repair starts a new server in the same process, which read the key files again, without the passphrase.

**Fix.** The process keeps the keys that it has used (`CredentialCache`). Sharing the whole keyring would be wrong: it also caches keys by configuration number, and a repair can discard configurations.
A staged build is a new process, and `keys.next` is a new file, so both need the variable. The command and the guide now ask for a restart before either.

`keygen --from --rotate replica` also replaced encrypted keys by plain ones in a shell without the variable, since it reads no old key. It now refuses if the source directory has an encrypted key.

**Test.** `EncryptedKeysTest`; its rotation test failed before the fix. The testers' scripts show both failures before it.

**Cost.** Not measured.
