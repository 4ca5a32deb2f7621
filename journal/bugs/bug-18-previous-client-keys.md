# Bug 18: the rotation of a client key destroyed the key of earlier messages

**Found by** a model review of the docs. The operator's guide rotated a client key "in the same way" as replica keys, which ends with `rm -r keys`.

**Cause.** `keygen --from --rotate client` left the old secret only in the old directory.

**Fix.** The new directory has every earlier client key as `previous-client-N.key`, and each later `keygen --from` carries them on. A gateway reads those beside its `--key`. A note in the guide was rejected as a fix: the governance page already had one.

**Test.** `ClientKeyRotationTest` failed before the fix.

**Cost.** Revoked secrets stay on disk. They can decrypt old messages, and can order nothing.
