# Bug 460: an equal cutoff record hides a recovery plan

Fixed before release. An independent model tester found it by reading `TableCheck`.

A gateway trusts its key table if the log holds the table's last record, with the same identifier, index and hash. A cutoff record
depended only on a stored key's time. After a plan had dropped one, another gateway could order the same bytes at the same index,
after other payments. The first gateway then kept its table, which lacked those payments, and paid their retries again.

A cutoff record now ends with a random nonce. Comparing the anchor's term instead would not cover a cluster that was formatted
again with the same genesis. The test is `KeyCutoffTest.rebuildsATableWhoseLastCutoffIsRepeatedAtItsIndexAfterAPlan`.
