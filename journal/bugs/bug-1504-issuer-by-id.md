# Bug 1504: `genesis` silently made the wrong founder the issuer

Fixed. **Found by** an independent model tester. `issuer.EUR=0` named an id, which the same command assigned by sorting the names, and the output did not show the issuer.

**Fix.** An issuer, the operator and an agent's member are given by name wherever the command assigns the id: for every founder, and for a member that a proposal adds.
`genesis` prints each with its name, and so does a proposal's summary. **Cost.** `genesis` refuses an id. **Test.** `FoundingCommandsTest`.
