# Bug 1525: a cluster that ran the ledger could not adopt the example jar

Fixed. **Found by** an independent model tester. `governance propose` refused the jar, since outcome code 1 was `queued` in one schema and `malformed` in the other.

**Fix.** New ids alone would have paid every member its opening balance a second time, in a second table. So the example shares the ledger's tables of accounts and members, and has its own ids from 64.

**Cost.** Each configuration sums all balances, and the earlier example cannot be upgraded to this one. **Test.** `ExampleAdoptionTest`.
