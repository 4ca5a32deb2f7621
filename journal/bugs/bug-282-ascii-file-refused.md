# Bug 282: an ASCII file was refused as not ASCII

**Found by** an independent model tester, in 4 of 4 runs. A file in US-ASCII with `&#252;`, sent with `charset=utf-8`, got 400.

**Cause.** The check of a conflicting charset read the text after character references were expanded.

**Fix.** It applies only once the input has had a byte that is not printable ASCII or whitespace.

**Test.** `IsoRetryTest.repeatsTheFirstStatusInAsciiWithCharacterReferences`. **Cost.** One pass over the input's bytes; not measured.
