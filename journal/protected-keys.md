# Protected keys

Key files were plain text, and the client key both spent money and decrypted messages. An HSM that only signs therefore could not hold it.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Where the passphrase comes from | One environment variable that names a file. A systemd credential is such a file | An option on each command and a config key: three ways to say one thing, and none reaches programs that use the SDK |
| Key derivation | PBKDF2 from the JDK, with one salt for all files that a process writes, so a replica derives once at its start | Argon2id resists guessing better, but adds a library to the protocol module and tens of MiB to small heaps. The guide generates a random passphrase instead |
| `keygen` without a passphrase | Writes plain files | Refusing breaks every documented founding script. A generated passphrase beside the keys protects nothing |
| The PKCS #11 binding | Twelve calls through the foreign function API | The JDK's provider has no EdDSA, and the Java wrappers ship native code of their own |
| Naming the HSM's key | `client.key` holds an RFC 7512 URI | A new option on every command |
| A failing HSM | `sign` waits and logs in again | Throwing leaves a stream with an assigned sequence and no bundle, which needs a new failure path through the SDK and the gateway |
| The decryption key | Another Ed25519 key, used as X25519, so the attachment's format and code are unchanged | A native X25519 key needs a second way to wrap beside the one for earlier members |

Waiting in `sign` blocks the client's event loop, so its reads wait too.
