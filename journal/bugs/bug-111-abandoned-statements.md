# Bug 111: abandoned statements blocked all statements

**Found by** an independent model tester. Four callers disconnected from statements over 400 MB of log, and every statement got 429 for the 76 s observed.

**Cause.** A statement had no deadline, and never asked whether its caller still waited.

**Fix.** After `--timeout-s`, a statement continues only while its caller is connected. In the tester's script the slots were free after that timeout, 15 s.
A plain deadline was rejected, because it would end the long statements that work today.

**Test.** `StatementTest`. **Cost.** An HTTP connection is closed after a statement that outlasted the timeout.
