# The directory of agents

**Problem.** Each gateway mapped BICs to accounts from a private file, read at its start. One wrong line paid the wrong bank and gave it the customer's details
([bug 1500](bugs/bug-1500-private-participants-file.md)), and a new bank needed a restart of every gateway.

## Where the assignments are

| Option | For | Against |
|---|---|---|
| Compare a BIC with the member's name | No new format | One agent for each member, and no clearing system ids |
| A field of the member's descriptor | In the epoch chain | A bank writes its own descriptor, so it could claim any BIC. The field needs version 6, so nothing could be registered before the activation |
| Only a table of the ledger | One source | The same gap at the upgrade. An offline verifier would need a state proof for each old receipt |
| **Settings for governance, and a table for instructions** | Release 0.5.0 records and ignores unknown settings, so agents are registered under version 5, and the private file is deleted. Receipts carry them | Two sources, which `AgentDirectory` joins for replicas and gateways alike |

Governance's entry also names the first accounts. Otherwise, from the activation until its member's choice, an agent would be paid in another account, or finally rejected in a second currency.
Governance has precedence, and each new configuration clears the rows that it overrules, so that removing an entry revives nothing.

**Costs.** A record that changes any setting repeats them all, which adds about 26 B for each member to the epoch chain (calculated). The 1,024 settings leave 24 for other uses at 1,000 members.
Frequent changes therefore belong to the operator.

## What replicas check

A payment names both agents in clear (kind 8). The alternative, naming only a revision of the directory, would hide them, but a payee or an offline verifier would then need the directory of that time.
With names, the outcome `settled` is the proof, and the message is only compared with the instruction. The price is that members see which of a sponsor's agents pays, where they already saw its account.

An exact check of the account would reject payments in flight at each routine choice, and use up their keys. Checking only the member would let a payer credit another agent of the same sponsor.
So the replaced account stays valid for 60 s. A reassignment has no such period.

## How gateways follow it

An ordinary state read waits until execution has reached the client's floor, which took 0.9 s on a quiet log. A timer would leave a window in which a gateway encrypts for a former member.
Each request already fetches a fresh checkpoint, so the gateway reads the state that this one certifies: one round trip, shared by concurrent requests, and none while that state is unchanged.
A second table orders the rows by revision, so the read returns only changes. Rereading the whole table would let one member's choices make every gateway download megabytes for each block.

The schema is part of the state, so the ledger declares the new tables and outcomes only from version 6. They have ids from 200, because a jar that has extended the ledger has probably used the next free ones.

## The rest of a payment scheme

None of this is built. It needs only new kinds, settings and tables, and no change of kinds 8 to 10.

| Feature | Plan |
|---|---|
| The payee approves | With `payee_approval_ms`, kind 8 gets the outcome `reserved`. It creates a reservation whose deadline is the earlier of its expiry and that time, marked so that only the payee can post or void it. The pacs.002 is the attachment of that post or void. The agents are checked when it is reserved |
| Returns | A new kind with the fields of kind 8, which never waits for approval |
| Recalls, answers and status requests | A new kind with the two `Agent`s and the payee's member, but no leg. It has the same check of agents and recipients, and emits `executed` to both |
| Blocks and caps | New kinds that `operator` signs, and a table from id 202. The fast path of plain transfers must skip blocked members |
| A supervisor's key | A setting with a public key. An encrypted message already has a list of recipients, in which the ledger would require that key as it does the payee's |
