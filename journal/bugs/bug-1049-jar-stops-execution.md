# Bug 1049: a checked exception, or a second kill, stopped a healthy jar

Fixed. Independent model testers found both.

## A checked exception

Kotlin, Scala and Lombok let an `IOException` out of a method that declares none. One truncated instruction then stopped execution on every replica, because the runtime rolled back only a `RuntimeException`.
From protocol version 5 it rolls back any `Exception`, in all four methods. Under version 4 execution still stops, since that version's rules are frozen.
`ApplicationRuntimeTest.aCheckedExceptionIsRolledBackFromProtocolVersion5` shows both versions.

## A second kill

All replicas were killed, and two again while they executed an uncertified block. Their next start took the leftover marker for an exhausted heap, and refused the block until an operator restarted them.

The JVM exits on an exhausted heap without running any code, so the marker cannot tell that from a kill. It now counts the processes that the block has ended. One costs nothing. After two, the block is refused for 5 minutes,
then for 20 and for 60, and is tried again each time. A first version retried after 10 s from the first crash on. That would have ended the replicas again while members were ordering the repair.

`CrashLoopGuardTest` was written with the fix. The tester's scripts show both failures before it.

**Cost.** A block that exhausts the heap ends one more process before it is refused, and ends another after each delay until the jar is replaced. Three kills, of which the last two hit the same block's execution, delay that block by 5 minutes,
unless a quorum executes it. The marker gains a count; that of 0.4.0 is still read.

**A remainder.** An independent model tester found that a plain `Throwable`, which is neither an exception nor an error, still stopped execution and reached the log. It now counts as a checked exception.
