# Bug 1701: an identical rerun of `submit` reported `token_reused`

**Found by** an independent model tester, on real processes.

**Symptom.** On a host with only `client.key`, the second run of one `submit --attachment --token-file` reported `token_reused`, which means that the token has saved other bytes.

**Cause.** Each run encrypts anew, so a rerun decrypts the logged transfer to compare it. It took a transfer that it could not decrypt for a different one.

**Fix.** If the accounts, amount and expiry are equal, it reports `attachment_unreadable` with the index and the receipt, and names the missing key. `ClientCommandsTest` covers it.

**What remains.** The exit code is 1, where release 0.5.0 reported `saved`, so the changelog has an upgrade step. `saved` would be a guess about the attachment.
A digest in the token would allow the comparison without a key, but tokens are printed and logged, and a reader could test guesses against it.
