# Bug 854: by default, a gateway's checkpoints were lost with its key table

`--checkpoints` defaulted to a directory inside `--data`. On a pruned log, a member whose only gateway lost that disk lost its idempotency keys. The systemd unit also made every other directory read-only.

A gateway without `--checkpoints` now refuses to start on a log with a retention period. One that is running when governance sets a period raises an alert, and exits after half of it, before anything is pruned.

| Rejected | Why |
|---|---|
| Order the keys in the log again | Undated keys are permanent, so every replica's storage would grow without bound |
| Always require the option | It has no use without a retention period, which is the default |
| Exit as soon as a period is set | Other members' vote would stop this member's payments without notice |
| Refuse a directory on the same file system | That may be a replicated volume, and another one may be on the same disk |

Test: `RetentionCommandsTest.aGatewayWithoutACheckpointDirectoryDoesNotRunOnALogThatIsPruned`.
