# Bug 1061: a failing HSM hung commands, and rejected PINs were tracked wrongly

**Found by** independent model testers. Commands ignored `--timeout-s` once the HSM failed. A gateway never tried a PIN that had become correct. The status timer sent a rejected PIN every minute.

**Cause.** The signer retried for ever on the event loop that runs the timeouts. It remembered a rejected PIN by its text, and only in memory.

**Fix.** A command signs on another thread, and fails after `--timeout-s` (`TimedSigner`). Gateways and `--follow` still wait. `PinRejection` remembers the PIN file's identity and modification time, and `status` keeps those beside its metrics file.

**What remains.** In a program of the SDK, a failing HSM still holds the event loop, and with it the read timeouts (`SlowSignerTest`, expected to fail). No answer is wrong, and the client goes on once the HSM is back.
Signing on another thread was considered and not built: a gateway's standby takes over because the writer's reads stall too, so it needs another sign of a failing HSM first.

**Tests.** `TimedSignerTest` and `Pkcs11SignerTest`, whose new cases were run only with the fix. `HangingHsmTest` runs a command against softhsm2, and fails without `TimedSigner`. The cost, one thread for each signature of a command with an HSM, was not measured.
The testers' three scripts held.

**A remainder.** An independent model tester found that an HSM which hangs at a command's start still defeated `--timeout-s`. The login now has the same timeout (`TimedSignerTest.failsIfTheHsmHangsDuringTheLogin`).
