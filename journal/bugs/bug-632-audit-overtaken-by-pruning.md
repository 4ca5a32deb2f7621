# Bug 632: an audit reported pruned segments as damage

Fixed: before a `LogCursor` reports damage, it reads the horizon again. If that has passed the position, the audit ends with exit code 2 and no verdict.

An independent model tester met it at the first `audit --data` of a healthy replica with a period of 30 s: "damaged bytes" and "FAILED at index 31967". An audit starts
with the oldest segments, which are the next to be deleted, and files outlast their horizon by a minute at most. A longer period does not help, since the
eighth of it that is deleted at once takes as much longer to audit.
