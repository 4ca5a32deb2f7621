# Bug 753: a pacs.008 in dollars could move euros

The state keeps the default currency, and a gateway compares its participants file with the setting. A proposal could not change the setting, but was compared only with the current application's. A jar's period
could thus drop or change it. After the return to the ledger, a gateway whose file had USD first settled USD 7.00 as 700 euro cents, and without any setting, opened accounts "did not exist".
`propose`, `show` and `sign` now compare with the ledger's own last settings.

A receiving gateway never made the comparison, so such a file also gave `agrees` to a message in its first currency on a plain transfer. The feed now takes a plain transfer's currency from the setting.

Test: `DefaultCurrencyTest`.
