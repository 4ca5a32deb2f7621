# Bug 1008: documented key procedures made messages unreadable

Fixed. **Found by** an independent model tester, on real processes. There were three ways.

| Case | Cause | Fix |
|---|---|---|
| The steps for a lost `client.key` discarded an intact `decryption.key` | `keygen --from` refused, and advised a new directory | With `--replace-lost-keys` it replaces the lost key and copies all others |
| A gateway started, and stayed ready, with a replaced decryption key | The check stopped at the first configuration that matched, which was the genesis | It uses the confirmed latest one, at the start and for readiness |
| A move to an HSM changed the recipient key of a member of 0.3.0 before its gateways had the new one | `--client-key-uri` also created a decryption key | It refuses until the member has one |

The first attempt needed no option while `decryption.key` was present. That reopened bug 203, since an absent client key may only be on another host, and may decrypt older messages.
The reproduction follows the command's advice, so it now repeats the command with that option.

Publishing the old client key as the decryption key would have spared that refusal, but it keeps in use a key that was meant to be retired.

**Cost.** Such a member needs one more proposal. **Tests.** `LostKeyTest`; `IsoEncryptionTest.aGatewayWithoutTheCurrentDecryptionKeyIsNotReadyAndDoesNotStart`.
