# Bug 1061: a failing HSM hung commands, and rejected PINs were tracked wrongly

**Found by** independent model testers. Commands ignored `--timeout-s` once the HSM failed. A gateway never tried a PIN that had become correct. The status timer sent a rejected PIN every minute.

**Cause.** The signer retried for ever on the event loop that runs the timeouts. It remembered a rejected PIN by its text, and only in memory.

**Fix.** A command signs on another thread, and fails after `--timeout-s` (`TimedSigner`). A running gateway and a running `read --follow` still wait. `PinRejection` remembers the PIN file's identity and modification time, and `status` keeps those beside its metrics file.

**In the SDK,** a failing HSM also suspended the read timeouts. `SigningMonitor` now fails a call from another thread once both it and one signature on its event loop have lasted for the read timeout. It counts one signature, not their sum,
or a slow HSM would bring back bug 1126. Submissions are exempt, so none is reported as failed and sent afterwards. `SlowSignerTest` shows it, for a token and for a bundle. The cost, one timer for each read, was not measured.
The testers' three scripts still held. With one script's outage extended to 80 s, beyond the read timeout, the gateway went on and made each payment once.

**What remains.** The HSM still holds the event loop. Clients with other keys on that loop get timeouts and no answers, and closing the context waits for the HSM (`SlowSignerTest.aHangingSignerDoesNotStopAClientWithAnotherKey`, expected to fail).
Signing on another thread was considered twice and not built. Cancelling and signing again rely on a bundle being signed in the task that creates it. And a gateway's standby takes over because the writer's reads stall too.

**Tests.** `TimedSignerTest` and `Pkcs11SignerTest`, whose new cases were run only with the fix. `HangingHsmTest` runs a command against softhsm2, and fails without `TimedSigner`. The cost, one thread for each signature of a command with an HSM, was not measured.
The testers' three scripts held.

**A remainder.** An independent model tester found that an HSM which hangs at a command's start still defeated `--timeout-s`. The login now has the same timeout (`TimedSignerTest.failsIfTheHsmHangsDuringTheLogin`).
