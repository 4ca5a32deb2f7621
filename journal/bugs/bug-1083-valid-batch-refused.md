# Bug 1083: a valid batch of instructions got 400

Fixed. **Found by** an independent model tester, on real processes. 1,000 linked transfers of 20 legs exceeded the JSON parser's limit of tokens, which predated instructions.

**Fix.** The limit follows from the largest valid request. **Cost.** An invalid request can build 3.5 times as many objects before it is refused. **Test.** `LargestRequestTest`.
