# Leads about clients and gateways that led to no change

Bugs 1261 to 1265 are the leads that were real. A failing HSM that holds the event loop is the open part of [bug 1061](bugs/bug-1061-hsm-waits-and-rejected-pins.md).

| Lead | Result, from reading |
|---|---|
| "channel not registered to an event loop", 188 times in a run with power cuts | The tester's recorder pins a reader to one replica with a `ConnectionHook` that closes every other channel. The hook runs before the channel is registered, so that call throws this error. It is the last failure of a pinned read, and not its cause |
| 256 connections from a victim's address can displace a call without a token | True, and argued in [bug 1043](bugs/bug-1043-anonymous-calls-block-governance.md): such calls have no key, so nothing tells them apart. The call fails, and no answer is wrong |
| The lengths of a pacs.008's five identifiers are not checked | True, and documented. The released docs allow any idempotency key there, so a check would reject files that settle today ([bug 1155](bugs/bug-1155-invalid-values-settle.md)) |
| A request without `jar_sha256` runs under a jar that has overtaken it ([bug 1211](bugs/bug-1211-gateway-signs-for-old-jar.md)) | That is what omitting the field means, as in 0.4.0. With it, the new jar rejects the record (`BundleApplicationTest`) |
