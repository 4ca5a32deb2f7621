# Bug 210: a new client read a discarded log

**Found by** an independent model tester, who tried to break the fix of bug 136.

**How it showed.** After a plan, clients could reach a replica of the discarded log that its peers could not. New commands got that log's instructions, balances and a false proof of absence, with exit code 0.

**Cause.** Only replicas judged a certificate by the plan's boundary. Clients checked it against its own epoch, where the discarded ones are valid.

**Fix.** Clients apply the same rule to every answer. One that has taken a discarded boundary first notices that by the first certificate of the new term, and from then on refuses all earlier terms.
Offline verification is unchanged, since its result must not depend on other files.

**Tests.** The two client cases of `DiscardedCertificateTest` failed before the fix.

**Cost.** None. Clients of earlier releases are not protected.
