# Bug 1062: a jar's exception wrote the instruction into every replica's log

Fixed. An independent model tester found it, with a jar that calls `Long.parseLong`, whose exception quotes its input.

**Cause.** The replica logged the exception with its message. So it did with an `Error` that stops execution, which also reaches `/readyz`.

**Fix.** Of anything that is thrown while a block executes, only the classes and the stack frames are logged (`RedactedException`). That includes `endBlock`, which may parse an instruction that the jar has stored.
Failures of `createApplication` and `applyConfiguration` keep their messages, which name a wrong setting or a conflict of schemas.

**Test.** `ApplicationLogTest`, written with the fix; the tester's script shows the failure before it. `ApplicationLabTest` expected the message of an `Error` in `endBlock` in the log, and now expects that method's stack frame.

**Cost.** A jar's author sees the message only in the test kit.
