# Bug 343: three faults on first use

**Fixed in 0.4.0.** Found by an independent model tester.

| Fault | Fix | Test |
|---|---|---|
| The defaults founded a ledger without money | `genesis` refuses it. A default balance would invent money, and a required option would burden members that join without any | `FoundingCommandsTest` |
| A restarted gateway warned about the certificate at its own address | It does not connect to a writer that announced its own address | `ConnectionTest` |
| A copy of the TypeScript example could not find `gateway.proto` | The example has the two methods that it calls in its own file. A symbolic link breaks under `cp -r`, and a full copy would need an edit for each new field | `submit.test.ts` |
