# Bug 790: a secondary site could not have its bank's name

**Symptom.** The observer guide passes `--name "$NAME"`, which the operator's guide defines as the bank. `governance propose --secondary-site` then failed with `members B001DEFF and B001DEFF have the same name`. The guide's test gives each host its own name, so it passed.

**Cause.** `MemberChecks` counted each site as a member.

**Fix.** It takes the sites of each member together. They may share the name, but no address or client key.

**Test.** `FoundingCommandsTest.aSecondarySiteMayHaveTheNameOfOnlyItsOwnMember`.
