# Bug 26: valid messages were misread

**Found by** independent model testers.

| What happened | Cause | Fix |
|---|---|---|
| `RjctTm` 24:00:00 expired a day early | The model reads it as 00:00 | It is the end of the day |
| The payee read text without its outer spaces, and lost prefixed attributes | One canonical form served both to store a message and to recognise its retry | `ElementCopier` keeps values, carriage returns, and supplementary data with the namespaces in its scope. `ContentDigest` normalises only to compare |
| A name was garbled | The `charset` of `Content-Type` was ignored | A 400, if it differs from the XML's encoding and the text is not ASCII. Obeying it would garble the files of callers whose HTTP library adds a default |
| Supplementary data was refused | The reader expected only transactions, and repetition was a text search | The schema decides. The message's own `SplmtryData` goes to every payee, like the header |
| One identifier made the pacs.002 invalid | Identifiers were echoed unchecked | An invalid one is omitted, since `StsId` gives the position. `OrgnlMsgId` is required, so it is cut to 35 characters |

**Tests.** Five in `IsoValidationTest`.

**Cost.** The message's own `SplmtryData` comes last, so such a file is encrypted twice. That was not timed.
