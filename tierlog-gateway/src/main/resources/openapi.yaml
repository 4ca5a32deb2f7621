openapi: 3.0.3
info:
  title: tierlog gateway
  version: "1"
  description: |
    A member's access to the log. The gateway holds the member's client key, signs each payment and
    verifies every answer of the replicas.

    Every error is a problem document (RFC 9457). After a 429, 503 or 504, or a lost connection,
    send the same request again: a payment is saved at most once for each idempotency key.

    On a loopback address the gateway serves plain HTTP. On any other it requires TLS and a client
    certificate. A caller needs the role `pay` to submit, `monitor` for the status, the metrics and
    this document, and `read` for the rest. Without it the answer is 403, and nothing is submitted.
  license:
    name: Apache-2.0
    url: https://www.apache.org/licenses/LICENSE-2.0
servers:
  - url: http://127.0.0.1:7480
paths:
  /v1/payments:
    post:
      operationId: submitPayment
      summary: Save one payment
      description: Returns once the payment has its final index.
      parameters:
        - $ref: "#/components/parameters/Wait"
        - name: Idempotency-Key
          in: header
          required: true
          description: With or without surrounding double quotes.
          schema: { $ref: "#/components/schemas/IdempotencyKey" }
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Transfer" }
      responses:
        "201":
          description: This request saved the payment.
          headers:
            Location:
              schema: { type: string }
          content:
            application/json:
              schema: { $ref: "#/components/schemas/SubmitResult" }
        "200":
          description: An earlier request saved the same payment.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/SubmitResult" }
        "409":
          description: The key belongs to another payment. This one is not in the log.
          content:
            application/problem+json:
              schema: { $ref: "#/components/schemas/Problem" }
        "410": { $ref: "#/components/responses/OutcomeUnknown" }
        "429": { $ref: "#/components/responses/Overloaded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/payment-batches:
    post:
      operationId: submitPayments
      summary: Save up to 1,000 payments
      description: |
        Each payment has its own key and result, and they may be ordered in any order. If one is
        invalid, none is submitted. The body has 4 MiB at most.
      parameters:
        - $ref: "#/components/parameters/Wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [payments]
              properties:
                payments:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items: { $ref: "#/components/schemas/Payment" }
      responses:
        "200":
          description: One result for each payment, in the order of the request. Check each `status`.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items: { $ref: "#/components/schemas/SubmitResult" }
        "429": { $ref: "#/components/responses/Overloaded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/instructions:
    post:
      operationId: submitInstruction
      summary: Save one instruction
      description: Returns once the instruction has its final index.
      parameters:
        - $ref: "#/components/parameters/Wait"
        - name: Idempotency-Key
          in: header
          required: true
          description: With or without surrounding double quotes.
          schema: { $ref: "#/components/schemas/IdempotencyKey" }
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Instruction" }
      responses:
        "201":
          description: This request saved the instruction.
          headers:
            Location:
              schema: { type: string }
          content:
            application/json:
              schema: { $ref: "#/components/schemas/SubmitResult" }
        "200":
          description: An earlier request saved the same instruction.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/SubmitResult" }
        "409":
          description: The key belongs to another instruction. This one is not in the log.
          content:
            application/problem+json:
              schema: { $ref: "#/components/schemas/Problem" }
        "410": { $ref: "#/components/responses/OutcomeUnknown" }
        "429": { $ref: "#/components/responses/Overloaded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/instruction-batches:
    post:
      operationId: submitInstructions
      summary: Save up to 1,000 instructions
      description: |
        Each instruction has its own key and result, and they may be ordered in any order. If one is
        invalid, none is submitted. The body has 4 MiB at most.
      parameters:
        - $ref: "#/components/parameters/Wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [instructions]
              properties:
                instructions:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items: { $ref: "#/components/schemas/Instruction" }
      responses:
        "200":
          description: One result for each instruction, in the order of the request. Check each `status`.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items: { $ref: "#/components/schemas/SubmitResult" }
        "429": { $ref: "#/components/responses/Overloaded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/iso20022:
    post:
      operationId: settleFile
      summary: Settle the transactions of a pacs.008.001.08
      description: See docs/reference/iso20022.md. After a 400 no transaction was submitted.
      parameters:
        - name: expires_at
          in: query
          schema: { $ref: "#/components/schemas/Expiry" }
      requestBody:
        required: true
        content:
          application/xml: {}
      responses:
        "200":
          description: A pacs.002.001.10 with each transaction's final status, or PDNG if that is unknown.
          content:
            application/xml: {}
        "429": { $ref: "#/components/responses/Overloaded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/payment-states:
    post:
      operationId: getPayments
      summary: Get the indexes and outcomes of many payments
      description: |
        The keys must also fit into a body of 4 MiB. A key in `unknown_keys` has no payment in any
        block up to `as_of`. One in `outcome_unknown_keys` may have one that the gateway has forgotten, or
        whose outcome is pruned.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [idempotency_keys]
              properties:
                idempotency_keys:
                  type: array
                  minItems: 1
                  maxItems: 100000
                  items: { $ref: "#/components/schemas/IdempotencyKey" }
      responses:
        "200":
          description: An unknown key has no payment in any block before the time `as_of`.
          content:
            application/json:
              schema:
                type: object
                required: [payments, unknown_keys, outcome_unknown_keys, as_of]
                properties:
                  payments:
                    type: array
                    items: { $ref: "#/components/schemas/PaymentState" }
                  unknown_keys:
                    type: array
                    items: { $ref: "#/components/schemas/IdempotencyKey" }
                  outcome_unknown_keys:
                    type: array
                    items: { $ref: "#/components/schemas/IdempotencyKey" }
                  as_of: { type: string, format: date-time }
                  new_key_prefix:
                    type: string
                    description: Present if the gateway has lost pruned keys. It accepts any new key that starts with this.
        default: { $ref: "#/components/responses/Error" }
  /v1/payments/{key}:
    get:
      operationId: getPayment
      summary: Get a payment's index and outcome
      description: Waits until the payment is saved and its outcome is certified.
      parameters:
        - $ref: "#/components/parameters/Key"
      responses:
        "200":
          description: Both are final.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/PaymentState" }
        "404": { $ref: "#/components/responses/UnknownKey" }
        "410": { $ref: "#/components/responses/OutcomeUnknown" }
        default: { $ref: "#/components/responses/Error" }
  /v1/payments/{key}/receipt:
    get:
      operationId: getReceipt
      summary: Get a payment's receipt
      parameters:
        - $ref: "#/components/parameters/Key"
        - name: prove
          in: query
          description: Waits for the outcome, and adds its proof and the payment's time.
          schema: { type: string, enum: [outcome] }
        - $ref: "#/components/parameters/OmitChain"
      responses:
        "200":
          description: The receipt file of docs/reference/formats.md, which `tierlog verify` checks offline.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Receipt" }
        "404": { $ref: "#/components/responses/UnknownKey" }
        "410": { $ref: "#/components/responses/OutcomeUnknown" }
        default: { $ref: "#/components/responses/Error" }
  /v1/instructions/{key}:
    get:
      operationId: getInstruction
      summary: Get an instruction's index and outcome
      description: Waits until the instruction is saved and its outcome is certified.
      parameters:
        - $ref: "#/components/parameters/Key"
      responses:
        "200":
          description: Both are final.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/PaymentState" }
        "404": { $ref: "#/components/responses/UnknownKey" }
        "410": { $ref: "#/components/responses/OutcomeUnknown" }
        default: { $ref: "#/components/responses/Error" }
  /v1/instructions/{key}/receipt:
    get:
      operationId: getInstructionReceipt
      summary: Get an instruction's receipt
      parameters:
        - $ref: "#/components/parameters/Key"
        - name: prove
          in: query
          description: Waits for the outcome, and adds its proof and the instruction's time.
          schema: { type: string, enum: [outcome] }
        - $ref: "#/components/parameters/OmitChain"
      responses:
        "200":
          description: The receipt file of docs/reference/formats.md, which `tierlog verify` checks offline.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Receipt" }
        "404": { $ref: "#/components/responses/UnknownKey" }
        "410": { $ref: "#/components/responses/OutcomeUnknown" }
        default: { $ref: "#/components/responses/Error" }
  /v1/epoch-chain:
    get:
      operationId: getEpochChain
      summary: Get the epoch chain file, which covers every earlier receipt
      parameters:
        - name: first_epoch
          in: query
          description: How many lines the caller has. The response omits them.
          schema: { type: integer, format: int64, minimum: 0, default: 0 }
      responses:
        "200":
          description: One line for each ended epoch; see docs/reference/receipts.md.
          content:
            text/plain:
              schema: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/reservations/{id}:
    get:
      operationId: getReservation
      summary: Get a pending reservation's terms
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Index" } }
      responses:
        "200":
          description: The legs of `member` are held. A reservation that is not pending gets 404.
          content:
            application/json:
              schema:
                type: object
                required: [reservation_id, term, member, legs, log_size]
                properties:
                  reservation_id: { $ref: "#/components/schemas/Index" }
                  term: { $ref: "#/components/schemas/ReservationTerm" }
                  member: { type: integer }
                  legs: { $ref: "#/components/schemas/Legs" }
                  expires_at: { $ref: "#/components/schemas/Expiry" }
                  log_size: { $ref: "#/components/schemas/Index" }
        default: { $ref: "#/components/responses/Error" }
  /v1/agents:
    get:
      operationId: listAgents
      summary: List the directory of agents, with which a pacs.008 would now be settled
      responses:
        "200":
          description: In the order of their names.
          content:
            application/json:
              schema:
                type: object
                required: [agents]
                properties:
                  agents:
                    type: array
                    items:
                      type: object
                      required: [agent, member, assigned_by, accounts]
                      properties:
                        agent: { type: string }
                        member: { type: integer }
                        assigned_by: { type: string, enum: [governance, operator] }
                        accounts:
                          type: object
                          description: By currency.
                          additionalProperties: { $ref: "#/components/schemas/Account" }
        default: { $ref: "#/components/responses/Error" }
  /v1/application:
    get:
      operationId: getApplication
      summary: Get the application that runs, and what its versions have declared
      responses:
        "200":
          description: The built-in ledger has no `jar_sha256`.
          content:
            application/json:
              schema:
                type: object
                required: [settings, outcomes, event_types, tables]
                properties:
                  jar_sha256: { $ref: "#/components/schemas/Hex" }
                  settings: { type: object, additionalProperties: { type: string } }
                  outcomes:
                    type: array
                    items:
                      type: object
                      required: [code, name, rejection]
                      properties:
                        code: { type: integer }
                        name: { type: string }
                        rejection: { type: boolean }
                  event_types:
                    type: array
                    items:
                      type: object
                      required: [id, name]
                      properties:
                        id: { type: integer }
                        name: { type: string }
                  tables:
                    type: array
                    items:
                      type: object
                      required: [id, name, key_bytes]
                      properties:
                        id: { type: integer }
                        name: { type: string }
                        key_bytes: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/tables/{table}/rows:
    get:
      operationId: queryRows
      summary: Get one verified page of a table's rows
      parameters:
        - $ref: "#/components/parameters/Table"
        - $ref: "#/components/parameters/FirstKey"
        - $ref: "#/components/parameters/LastKey"
      responses:
        "200":
          description: No row is missing. If there is a `next_key`, it is the `first_key` of the next page.
          content:
            application/json:
              schema:
                type: object
                required: [rows, log_size]
                properties:
                  rows:
                    type: array
                    items:
                      type: object
                      required: [key, value]
                      properties:
                        key: { $ref: "#/components/schemas/Hex" }
                        value: { type: string, format: byte }
                  next_key: { $ref: "#/components/schemas/Hex" }
                  log_size: { $ref: "#/components/schemas/Index" }
        default: { $ref: "#/components/responses/Error" }
  /v1/tables/{table}/proof:
    get:
      operationId: proveRows
      summary: Get such a page as evidence for a third party
      parameters:
        - $ref: "#/components/parameters/Table"
        - $ref: "#/components/parameters/FirstKey"
        - $ref: "#/components/parameters/LastKey"
      responses:
        "200":
          description: The query file of docs/reference/formats.md, whose rows `tierlog verify` checks and prints offline.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: true
        default: { $ref: "#/components/responses/Error" }
  /v1/members/{member}/events:
    get:
      operationId: readEvents
      summary: Get one verified page of a member's events
      parameters:
        - $ref: "#/components/parameters/Member"
        - $ref: "#/components/parameters/Cursor"
        - { name: first_batch, in: query, schema: { $ref: "#/components/schemas/Index" } }
      responses:
        "200":
          description: No event is missing. Resume at `next_cursor`. It does not wait for new events.
          content:
            application/json:
              schema:
                type: object
                required: [events, next_batch, next_cursor, batch_count, log_size]
                properties:
                  events:
                    type: array
                    items:
                      type: object
                      required: [type, payload, time]
                      properties:
                        index: { $ref: "#/components/schemas/Index" }
                        type: { type: string }
                        payload: { type: string, format: byte }
                        time: { $ref: "#/components/schemas/BlockTime" }
                  next_batch: { $ref: "#/components/schemas/Index" }
                  next_cursor: { $ref: "#/components/schemas/NextCursor" }
                  batch_count: { $ref: "#/components/schemas/Index" }
                  log_size: { $ref: "#/components/schemas/Index" }
        default: { $ref: "#/components/responses/Error" }
  /v1/accounts/{account}/balance:
    get:
      operationId: getBalance
      summary: Get any account's certified balance
      description: It reflects every payment saved before the request, through any gateway.
      parameters:
        - name: account
          in: path
          required: true
          schema: { $ref: "#/components/schemas/Account" }
      responses:
        "200":
          description: The balance after exactly the instructions below `log_size`.
          content:
            application/json:
              schema:
                type: object
                required: [account, amount, log_size]
                properties:
                  account: { $ref: "#/components/schemas/Account" }
                  amount: { type: integer, format: int64, minimum: 0 }
                  log_size: { $ref: "#/components/schemas/Index" }
                  currency:
                    type: string
                    description: Absent until governance has named the default currency.
                  reserved:
                    type: integer
                    format: int64
                    description: Present with `currency`. The part of `amount` that reservations hold.
        default: { $ref: "#/components/responses/Error" }
  /v1/log:
    get:
      operationId: followLog
      summary: Follow every instruction from an index
      parameters:
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/FirstIndex"
        - $ref: "#/components/parameters/EndIndex"
        - $ref: "#/components/parameters/AllowUnreadableKeys"
      responses:
        "200":
          description: One page on each line. An idle log yields empty pages.
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [entries, next_index, next_cursor]
                properties:
                  entries:
                    type: array
                    items: { $ref: "#/components/schemas/LogEntry" }
                  next_index: { $ref: "#/components/schemas/NextIndex" }
                  next_cursor: { $ref: "#/components/schemas/NextCursor" }
        "429": { $ref: "#/components/responses/Overloaded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/members/{member}/incoming-payments:
    get:
      operationId: followIncomingPayments
      summary: Follow the settled transfers to one member's accounts from an index
      parameters:
        - $ref: "#/components/parameters/Member"
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/FirstIndex"
        - $ref: "#/components/parameters/EndIndex"
      responses:
        "200": { $ref: "#/components/responses/PaymentPages" }
        "429": { $ref: "#/components/responses/Overloaded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/members/{member}/payments:
    get:
      operationId: followPayments
      summary: Follow the settled and rejected transfers from and to one member's accounts from an index
      parameters:
        - $ref: "#/components/parameters/Member"
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/FirstIndex"
        - $ref: "#/components/parameters/EndIndex"
      responses:
        "200": { $ref: "#/components/responses/PaymentPages" }
        "429": { $ref: "#/components/responses/Overloaded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/members/{member}/statement-lines:
    get:
      operationId: followStatementLines
      summary: Follow everything that the ledger does for one member from an index
      parameters:
        - $ref: "#/components/parameters/Member"
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/FirstIndex"
        - $ref: "#/components/parameters/EndIndex"
        - $ref: "#/components/parameters/AllowUnreadableKeys"
      responses:
        "200":
          description: One page on each line. Pages without statement lines show progress.
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [lines, next_index, next_cursor]
                properties:
                  lines:
                    type: array
                    items: { $ref: "#/components/schemas/StatementLine" }
                  next_index: { $ref: "#/components/schemas/NextIndex" }
                  next_cursor: { $ref: "#/components/schemas/NextCursor" }
        "429": { $ref: "#/components/responses/Overloaded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/members/{member}/feed-page:
    get:
      operationId: getFeedPage
      summary: Get a member's next events and instructions, with an offline proof that none is missing
      parameters:
        - $ref: "#/components/parameters/Member"
        - $ref: "#/components/parameters/Cursor"
        - name: first_epoch
          in: query
          description: How many epoch boundaries the caller has. The page omits them.
          schema: { type: integer, format: int64, minimum: 0, default: 0 }
      responses:
        "200":
          description: The feed page file of docs/reference/formats.md. At the end of the feed it has no events.
          content:
            application/json:
              schema:
                type: object
                required: [format, member, cursor, next_cursor]
                properties:
                  format: { type: string }
                  member: { type: integer }
                  cursor: { type: string }
                  next_cursor: { type: string }
        "429": { $ref: "#/components/responses/Overloaded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/members/{member}/statement:
    get:
      operationId: getStatement
      summary: Get a member's certified balances at two points of the log
      parameters:
        - $ref: "#/components/parameters/Member"
        - name: since
          in: query
          description: An index, a cursor, or a time with its offset. The default is `as_of`.
          schema: { type: string }
        - name: as_of
          in: query
          description: An index, a cursor, or a time that the log has passed. The default is now.
          schema: { type: string }
      responses:
        "200":
          description: The balances after the instructions below `first_index` and below `end_index`.
          content:
            application/json:
              schema:
                type: object
                required: [first_index, end_index, term, accounts]
                properties:
                  first_index: { $ref: "#/components/schemas/Index" }
                  end_index: { $ref: "#/components/schemas/Index" }
                  term:
                    type: integer
                    format: int64
                    description: Of both indexes. In a later request, pass one as the cursor `INDEX@TERM`.
                  accounts:
                    type: array
                    items:
                      type: object
                      required: [account, opening, closing]
                      properties:
                        account: { $ref: "#/components/schemas/Account" }
                        opening: { type: integer, format: int64 }
                        closing: { type: integer, format: int64 }
                        currency:
                          type: string
                          description: Absent for the default currency while governance has not named it.
        "429": { $ref: "#/components/responses/Overloaded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/status:
    get:
      operationId: getStatus
      summary: Check readiness
      responses:
        "200":
          description: The gateway can save payments. Otherwise it answers 503, with the cause.
          content:
            application/json:
              schema:
                type: object
                required: [member]
                properties:
                  member: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Get the metrics, also while the gateway is not ready
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain: {}
  /openapi.yaml:
    get:
      operationId: getDescription
      summary: Get this file
      responses:
        "200":
          description: This file.
          content:
            application/yaml: {}
        default: { $ref: "#/components/responses/Error" }
components:
  parameters:
    AllowUnreadableKeys:
      name: allow_unreadable_keys
      in: query
      description: |
        Unless true, the feed gets 410 at a record of this gateway's member that no key decrypts. If true,
        such a record has `key_unreadable`.
      schema: { type: boolean, default: false }
    OmitChain:
      name: omit_chain
      in: query
      description: Gives a receipt of constant size, which verifies only with the file of `/v1/epoch-chain`.
      schema: { type: boolean, default: false }
    Wait:
      name: wait
      in: query
      description: Also waits until each outcome is certified, and adds it to the result.
      schema: { type: string, enum: [outcome] }
    Table:
      name: table
      in: path
      required: true
      schema: { type: string }
    FirstKey:
      name: first_key
      in: query
      description: The range starts at the lowest key with this prefix.
      schema: { $ref: "#/components/schemas/Hex" }
    LastKey:
      name: last_key
      in: query
      description: The range ends at the highest key with this prefix.
      schema: { $ref: "#/components/schemas/Hex" }
    Key:
      name: key
      in: path
      required: true
      schema: { $ref: "#/components/schemas/IdempotencyKey" }
    Member:
      name: member
      in: path
      required: true
      schema: { type: integer, minimum: 0, maximum: 999 }
    Cursor:
      name: cursor
      in: query
      description: |
        The `next_cursor` of the previous page, or `INDEX@current` for an index of the current log. The answer is 409
        if a recovery plan may have discarded what precedes it. See docs/reference/feeds.md.
      schema: { type: string }
    FirstIndex:
      name: first_index
      in: query
      description: In place of `cursor`. It gets 409 if any recovery plan has kept less of the log.
      schema: { type: integer, format: int64, minimum: 0, default: 0 }
    EndIndex:
      name: end_index
      in: query
      description: The response ends before this index. Without it, the response does not end. With it, HTTP/1.0 gets 505.
      schema: { $ref: "#/components/schemas/Index" }
  responses:
    PaymentPages:
      description: One page on each line. Pages without payments show progress.
      content:
        application/x-ndjson:
          schema:
            type: object
            required: [payments, next_index, next_cursor]
            properties:
              payments:
                type: array
                items: { $ref: "#/components/schemas/FeedPayment" }
              next_index: { $ref: "#/components/schemas/NextIndex" }
              next_cursor: { $ref: "#/components/schemas/NextCursor" }
    OutcomeUnknown:
      description: |
        The key is a UUIDv7 from before the gateway's cutoff, or its history is pruned.
        This request has submitted nothing under
        it, but an earlier one may have. Before you use a new key, search the member's statement lines for this one,
        or `/v1/log` for an instruction of a jar. A search that meets pruned history proves nothing.
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
    UnknownKey:
      description: The log has no payment under the key.
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
    Overloaded:
      description: The gateway is at a limit, and has submitted nothing.
      headers:
        Retry-After:
          description: Seconds to wait.
          schema: { type: integer }
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
    Error:
      description: |
        400: invalid input, which `detail` names. 413: the body is too large. 415: the body is not
        `application/json`. 421: without TLS, `Host` must be `localhost` or an IP address.
        429: too many requests are in progress. 503: the gateway is starting or stopping, no replica
        answered, or the writer failed. 504: the log has not answered in time. After a 503 or 504 a
        payment may still be saved.
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
  schemas:
    IdempotencyKey:
      type: string
      description: |
        Printable ASCII without outer spaces, and not `.` or `..`. Only the payer and a sole payee can read it.
        A UUID is the same key in lower and in upper case.
        It can never be used for a second payment. A UUIDv7 is refused once it is older than the
        gateway's retention, and any other key is kept permanently.
      pattern: '^[ !#-\[\]-~]{1,128}$'
      example: invoice-1042
    Account:
      type: string
      description: "`member:index`"
      pattern: "^[0-9]{1,9}:[0-9]{1,9}$"
      example: "0:0"
    Amount:
      type: integer
      format: int64
      minimum: 1
      description: In minor units.
    Attachment:
      type: string
      format: byte
      description: |
        Up to 1,000,000 bytes, encrypted for the payer and the payee. In a feed it is decrypted, or empty if
        the gateway has no key for it. That of an ISO 20022 payment is its pacs.008.
    Expiry:
      type: string
      format: date-time
      description: The payment cannot settle in a later block.
    BlockTime:
      type: string
      format: date-time
      description: The certified time of the block that ordered it.
    Index:
      type: integer
      format: int64
      minimum: 0
    NextIndex:
      type: integer
      format: int64
      description: The index of `next_cursor`.
    NextCursor:
      type: string
      description: The `cursor` with which to resume after this page.
    InstructionId:
      type: string
      description: "`member:stream:sequence`"
      example: "0:256:1"
    Transfer:
      type: object
      additionalProperties: false
      required: [from, to, amount]
      properties:
        from: { $ref: "#/components/schemas/Account" }
        to: { $ref: "#/components/schemas/Account" }
        amount: { $ref: "#/components/schemas/Amount" }
        currency: { $ref: "#/components/schemas/Currency" }
        attachment: { $ref: "#/components/schemas/Attachment" }
        expires_at: { $ref: "#/components/schemas/Expiry" }
    Payment:
      type: object
      additionalProperties: false
      required: [idempotency_key, from, to, amount]
      properties:
        idempotency_key: { $ref: "#/components/schemas/IdempotencyKey" }
        from: { $ref: "#/components/schemas/Account" }
        to: { $ref: "#/components/schemas/Account" }
        amount: { $ref: "#/components/schemas/Amount" }
        currency: { $ref: "#/components/schemas/Currency" }
        attachment: { $ref: "#/components/schemas/Attachment" }
        expires_at: { $ref: "#/components/schemas/Expiry" }
    Hex:
      type: string
      pattern: "^([0-9a-fA-F]{2})*$"
    Currency:
      type: string
      description: A payment without one is in the ledger's default currency.
      pattern: "^[A-Za-z]{3}$"
    Legs:
      type: array
      minItems: 1
      maxItems: 64
      items:
        type: object
        additionalProperties: false
        required: [from, to, amount, currency]
        properties:
          from: { $ref: "#/components/schemas/Account" }
          to: { $ref: "#/components/schemas/Account" }
          amount: { $ref: "#/components/schemas/Amount" }
          currency: { $ref: "#/components/schemas/Currency" }
    Instruction:
      description: |
        It has exactly one field besides `idempotency_key`, which only a batch requires. `application`
        is for a jar, and the others are for the ledger; see docs/reference/ledger.md.
      type: object
      additionalProperties: false
      properties:
        idempotency_key: { $ref: "#/components/schemas/IdempotencyKey" }
        open_account:
          type: object
          additionalProperties: false
          required: [account, currency]
          properties:
            account: { $ref: "#/components/schemas/Account" }
            currency: { $ref: "#/components/schemas/Currency" }
        close_account:
          type: object
          additionalProperties: false
          required: [account]
          properties:
            account: { $ref: "#/components/schemas/Account" }
        fund:
          type: object
          additionalProperties: false
          required: [account, amount, currency]
          properties:
            account: { $ref: "#/components/schemas/Account" }
            amount: { $ref: "#/components/schemas/Amount" }
            currency: { $ref: "#/components/schemas/Currency" }
        defund:
          type: object
          additionalProperties: false
          required: [account, amount, currency]
          properties:
            account: { $ref: "#/components/schemas/Account" }
            amount: { $ref: "#/components/schemas/Amount" }
            currency: { $ref: "#/components/schemas/Currency" }
        linked_transfers:
          type: object
          additionalProperties: false
          required: [legs]
          properties:
            legs: { $ref: "#/components/schemas/Legs" }
            expires_at: { $ref: "#/components/schemas/Expiry" }
        reserve:
          type: object
          additionalProperties: false
          required: [legs, expires_at]
          properties:
            legs: { $ref: "#/components/schemas/Legs" }
            expires_at: { $ref: "#/components/schemas/Expiry" }
        post_reservation:
          type: object
          additionalProperties: false
          required: [reservation_id, legs]
          properties:
            reservation_id: { $ref: "#/components/schemas/Index" }
            term: { $ref: "#/components/schemas/ReservationTerm" }
            legs: { $ref: "#/components/schemas/Legs" }
        void_reservation:
          type: object
          additionalProperties: false
          required: [reservation_id]
          properties:
            reservation_id: { $ref: "#/components/schemas/Index" }
            term: { $ref: "#/components/schemas/ReservationTerm" }
        assign_agent:
          type: object
          additionalProperties: false
          required: [agent, member]
          properties:
            agent: { type: string, maxLength: 63 }
            member: { type: integer, minimum: -1, description: "-1 ends the assignment." }
        choose_agent_account:
          type: object
          additionalProperties: false
          required: [agent, account, currency]
          properties:
            agent: { type: string, maxLength: 63 }
            account: { $ref: "#/components/schemas/Account" }
            currency: { $ref: "#/components/schemas/Currency" }
        application:
          type: object
          additionalProperties: false
          required: [payload]
          properties:
            payload: { type: string, format: byte }
            jar_sha256: { $ref: "#/components/schemas/Hex" }
    SubmitResult:
      type: object
      description: |
        `id` and `index` are those of the payment that holds the key. They are absent for
        `outcome_unknown`, `future_key` and `wrong_application`. With `wait=outcome`, a saved or
        replayed one has its `outcome`, unless that is pruned.
      required: [idempotency_key, status]
      properties:
        idempotency_key: { $ref: "#/components/schemas/IdempotencyKey" }
        status:
          type: string
          enum: [saved, replayed, conflict, outcome_unknown, future_key, wrong_application]
          description: |
            `saved`: by this request. `replayed`: by an earlier one. `conflict`: an earlier request
            saved another payment under the key, and this one is not in the log. `outcome_unknown`: the
            key may have been forgotten, and an earlier request may have paid it. `future_key`: the
            key is new, and dated over five minutes ahead. `wrong_application`: the key is new, and the
            cluster runs another application. This request has paid none of the last three.
        outcome: { $ref: "#/components/schemas/PaymentState/properties/outcome" }
        id: { $ref: "#/components/schemas/InstructionId" }
        index: { $ref: "#/components/schemas/Index" }
        term: { $ref: "#/components/schemas/ReservationTerm" }
    ReservationTerm:
      type: integer
      format: int64
      description: |
        The term in which a reservation got its index, which is 0 before the first recovery plan.
        A plan reuses indexes, so a post or a void names both. There, the default of 0
        means the term in which protocol version 5 was activated.
    PaymentState:
      type: object
      required: [idempotency_key, id, index, outcome]
      properties:
        term: { $ref: "#/components/schemas/ReservationTerm" }
        idempotency_key: { $ref: "#/components/schemas/IdempotencyKey" }
        id: { $ref: "#/components/schemas/InstructionId" }
        index: { $ref: "#/components/schemas/Index" }
        outcome:
          type: string
          description: |
            The lower-case name of an outcome in docs/reference/ledger.md, of which only `settled` has moved
            money, or one that the application's jar declares.
          example: settled
    Receipt:
      type: object
      description: The other fields are the proof.
      additionalProperties: true
      required: [format, id, index]
      properties:
        format: { type: string }
        id: { $ref: "#/components/schemas/InstructionId" }
        index: { $ref: "#/components/schemas/Index" }
    LogEntry:
      type: object
      description: It has an `idempotency_key` if a gateway of this gateway's member has ordered it for a caller.
      required: [index, id, instruction, time]
      properties:
        index: { $ref: "#/components/schemas/Index" }
        id: { $ref: "#/components/schemas/InstructionId" }
        idempotency_key: { $ref: "#/components/schemas/IdempotencyKey" }
        caller:
          type: string
          description: Who sent that request to the gateway. Only a gateway of the same member shows it.
        key_unreadable:
          type: boolean
          description: Present if no key of this gateway decrypts the record, which may have any idempotency key.
        instruction: { type: string, format: byte }
        time: { $ref: "#/components/schemas/BlockTime" }
    FeedPayment:
      type: object
      description: |
        `idempotency_key` is that of the member in `id`. It is absent if that member used no gateway,
        is neither the payer nor the feed's member, or has encrypted it for other members.
      required: [index, id, from, to, amount, attachment, message_check, outcome, time]
      properties:
        index: { $ref: "#/components/schemas/Index" }
        id: { $ref: "#/components/schemas/InstructionId" }
        idempotency_key: { $ref: "#/components/schemas/IdempotencyKey" }
        from: { $ref: "#/components/schemas/Account" }
        to: { $ref: "#/components/schemas/Account" }
        amount: { $ref: "#/components/schemas/Amount" }
        attachment: { $ref: "#/components/schemas/Attachment" }
        leg:
          type: integer
          description: |
            Present for a leg of a linked transfer, a posted reservation or a funding. Several legs
            may have one `index`.
        currency:
          type: string
          description: Present with `leg`. Any other payment is in the ledger's default currency.
        message_check:
          type: string
          enum: [no_message, agrees, amount_only, disagrees, unreadable]
          description: |
            The attachment is this payment's pacs.008 only for `agrees`, because a payer can attach
            anything. See docs/reference/iso20022.md.
        expires_at: { $ref: "#/components/schemas/Expiry" }
        outcome: { $ref: "#/components/schemas/PaymentState/properties/outcome" }
        time: { $ref: "#/components/schemas/BlockTime" }
    StatementLine:
      type: object
      description: |
        See docs/reference/reconciliation.md. Only a line with the outcome `settled` has moved money. An expiry
        has the index of the next instruction, and is returned once the log has that. A line has an
        `idempotency_key` if a gateway of the feed's member has ordered its instruction.
      required: [index, time, kind]
      properties:
        index: { $ref: "#/components/schemas/Index" }
        id: { $ref: "#/components/schemas/InstructionId" }
        idempotency_key: { $ref: "#/components/schemas/IdempotencyKey" }
        caller: { $ref: "#/components/schemas/LogEntry/properties/caller" }
        key_unreadable: { $ref: "#/components/schemas/LogEntry/properties/key_unreadable" }
        time: { $ref: "#/components/schemas/BlockTime" }
        kind:
          type: string
          enum: [transfer, open, close, fund, defund, linked, reserve, post, void, expiry]
        outcome: { type: string }
        payer: { $ref: "#/components/schemas/Account" }
        payee: { $ref: "#/components/schemas/Account" }
        amount: { $ref: "#/components/schemas/Amount" }
        currency:
          type: string
          description: Absent for the default currency while governance has not named it.
        leg: { type: integer }
        account: { $ref: "#/components/schemas/Account" }
        reservation_id: { $ref: "#/components/schemas/Index" }
    Problem:
      type: object
      required: [title, status, detail]
      properties:
        title: { type: string }
        status: { type: integer }
        detail: { type: string }
