# Bug 730: a jar executed a gateway's payments and own records

Under a jar, a gateway still accepted payments, and the jar got their bytes. It also got every generation, cutoff, checkpoint and rejection record.
A jar that reads the first byte as an operation could do anything with them, in the member's name.

| Option | Result |
|---|---|
| The gateway checks the configuration before it signs | Necessary for a clear answer, but not sufficient. A signed bundle can be ordered after the boundary, a liar can keep it for as long as the generation lasts, and a retroactive upgrade executes saved blocks again |
| An upgrade ends every writer generation | Covers the first two, but not a retroactive upgrade, nor the gateway's own records. It changes ordering |
| Execution checks whom a record is for (chosen) | Covers all, at one byte comparison for each payment |

On streams 256 to 511 a jar gets only the payload of a `JarInstruction`. Everything else has the outcome `wrong_application` (254). The wrapper also
solves a second problem: the idempotency key must be in the log, and a jar would not expect it in its payload.

Jars exist only under protocol version 4, which no release has, so no released history changes.
`GatewayInstructionTest.aJarExecutesOnlyTheInstructionsThatAreAddressedToIt` uses a jar that stores all it gets.
