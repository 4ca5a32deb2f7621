# Bug 791: `config validate` called a secondary site "member 1001"

**Symptom.** For `member = 1` with `site = "secondary"` it printed `valid: member 1001`, and for an observer `valid: member 2000`.

**Fix.** It formats the id with `NodeIds.formatSite`. The JSON output is unchanged.

**Test.** `FoundingCommandsTest.validateNamesAnObserverOrASecondarySite`.
