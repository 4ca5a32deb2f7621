# Bug 652: a signer never found a token that had returned

SoftHSM2 searches for tokens only in `C_Initialize`, so a new session did not help once the token had been away. From its second failure on, a signer now finalizes and initializes the library.
That ends the sessions of the process's other signers, whose handles could then name other keys. So they share one module object with a lock and a count of resets.
A library that other code of the process has initialized is never finalized. `Pkcs11SignerTest.everySignerFindsATokenThatHasReturned` covers it. An independent model tester found the bug.
