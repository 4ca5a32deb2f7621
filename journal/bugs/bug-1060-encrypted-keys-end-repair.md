# Bug 1060: after `encrypt-keys`, a replica's own repair ended it

An independent model tester found it. The guide allows `encrypt-keys` while the replica runs. The next repair of its store then ended it with exit code 2, which the shipped unit does not restart.

**Cause.** A repair starts a new server in the same process, which read the key files again, without the passphrase.

**Fix.** The process keeps the keys that it has used (`CredentialCache`). Sharing the whole keyring would be wrong: it also caches keys by configuration number, and a repair can discard configurations.
A staged build is a new process, and `keys.next` is a new file, so both need the variable. The command and the guide now ask for a restart before either.

**Test.** `EncryptedKeysTest`. The tester's script, `encrypted_keys_stop_self_repair.py`, shows the failure before the fix.

**Cost.** Not measured.
