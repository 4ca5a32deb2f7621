# Bug 650: a member could not sign proposals while its secondary site voted

A member without a governance key approves with its primary site's vote key. `governance sign` took any approval key other than the voting site's for a governance key, and refused the file `vote.key`
as the wrong kind. It now compares with both sites. `SecondarySiteSigningTest` covers it. An independent model tester found the bug.
