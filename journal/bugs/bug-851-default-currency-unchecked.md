# Bugs 851, 852 and 855: the default currency had three sources

- **851.** Only the commands refused a proposal that changed `default_currency` ([bug 753](bug-753-default-currency-after-a-jar.md)). A quorum with other tools could record one, and gateways would then have believed the setting instead of the state.
- **852.** `verify --message --participants` took a plain transfer's currency from the participants file, and accepted a pacs.008 of EUR 1.00 for a transfer of CHF 1.00.
- **855.** While a jar ran, feeds showed earlier plain transfers without their currency, and a gateway's `message_check` fell back to its participants file.

Replicas now reject such a record. The first currency that the ledger's settings name is thus a property of the epoch chain, from which all clients take it.

Tests: `DefaultCurrencyTest`, `MemberFeedTest`.
