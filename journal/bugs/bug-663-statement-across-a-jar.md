# Bug 663: a statement was derived across a jar's period

A statement starts from the latest balances and reverts the ledger's transfers since. It failed under a jar only because reading a transfer's outcome did, so
after a return to the ledger it passed over every other change that the jar had made, and showed wrong balances for all earlier periods.

Nothing certified says how a jar has changed a balance, so such a statement is now refused. A jar's hooks need no instruction, so the check compares boundaries and times,
not only the indexes that the jar executed. A statement also lists opened accounts if the ledger has returned without its earlier settings.

Test: `StateReadsTest`.
