# Bug 24: receipts were truncated or overwritten

**Found by** independent model testers. A failed write cut a valid receipt to 0 bytes, or hid a settled payment behind exit code 2. The receipt of another cluster, or of a payment that a recovery plan had dropped, was replaced. A rerun replaced an outcome receipt by a plain one.

**Cause.** `ProofFile.write` truncated in place, and its three callers never looked at the file. An identifier is unique only within one log.

**Fix.** `SmallFiles.replaceFile` writes a draft, syncs and renames. `ReceiptWriter` verifies an existing file, keeps its outcome and its chain, and takes another name if it proves something else; `read --receipt` refuses instead. `submit` reports `saved` without a receipt, and exits with 1. The chain file had the same fault, since only its lines were counted: a receipt that does not verify with it is now self-contained.

**Test.** `ReceiptFilesTest`; each case failed before the fix.

**Cost.** Two syncs and one verification for each receipt file; the time was not measured. A script that reuses one `read --receipt` file for several instructions must delete it first.
