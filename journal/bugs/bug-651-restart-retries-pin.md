# Bug 651: systemd retried a rejected PIN

A process tries a rejected PIN only once. But a gateway that started with one exited with code 1, so its unit started it again every 5 s, until the token locked.
A rejected PIN is now invalid input, whose exit code 2 prevents the restart. So is a PIN of an invalid length or with invalid characters. `Pkcs11SignerTest` covers it. An independent model tester found the bug.
