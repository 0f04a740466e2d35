openapi: 3.1.0
info:
  title: mixvote public API
  version: "1"
  description: >-
    The public listener of one replica. It needs no authentication and allows requests from any origin. A client trusts no
    single replica: specification/casting.md and specification/log.md give the binary formats and what a client must verify,
    and http-api.md gives the conventions and limits. Responses over TLS carry `Strict-Transport-Security`.


    `Cache-Control` is `public, max-age=31536000, immutable` for blobs, `no-cache` for tiles and the manifest, `max-age=1` for the status,
    `public, max-age=2` for the signed status, `private, no-cache, no-transform` for the voting page, and otherwise `no-store`.
    Both statuses, the manifest and the page are compressed with gzip for clients that accept it, and the page also with Brotli.
tags:
  - {name: voting, description: Casting a ballot and checking it}
  - {name: static, description: "The files of an archive, which a static mirror serves too"}
  - {name: log, description: Following and extending the log}
  - {name: display, description: Unsigned content for people}
paths:
  /v1/ballots:
    post:
      operationId: castBallot
      tags: [voting]
      summary: Log a ballot and return its receipt
      description: The same bytes always get the same log index, after the close too.
      parameters:
        - $ref: "#/components/parameters/LogSize"
        - $ref: "#/components/parameters/Nonce"
      requestBody:
        required: true
        description: A ballot entry
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "400": {$ref: "#/components/responses/Malformed"}
        "409": {$ref: "#/components/responses/Premature"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/RefusedBallot"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/ballots/{hash}:
    get:
      operationId: findBallot
      tags: [voting]
      summary: Return the receipt of the entry with this leaf hash
      parameters:
        - {name: hash, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
        - $ref: "#/components/parameters/LogSize"
        - $ref: "#/components/parameters/Nonce"
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/Absent"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/receipts/{log_index}:
    get:
      operationId: findReceipt
      tags: [voting]
      summary: Return the receipt of the entry at this index, which resolves a tracking code
      parameters:
        - {name: log_index, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - $ref: "#/components/parameters/LogSize"
        - $ref: "#/components/parameters/Nonce"
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/Absent"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/times/{log_index}:
    get:
      operationId: findTime
      tags: [voting]
      summary: Return the time of the block that holds the entry at this index
      parameters:
        - {name: log_index, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - $ref: "#/components/parameters/LogSize"
      responses:
        "200":
          description: This replica's unsigned answer, in epoch milliseconds
          content:
            application/json:
              schema:
                type: object
                required: [time_ms]
                properties:
                  time_ms: {$ref: "#/components/schemas/Count"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/credentials/{roll_index}:
    get:
      operationId: getCredential
      tags: [voting]
      summary: State the poll stage, the election key, and one credential's key, current ballot and revocation
      parameters:
        - {name: roll_index, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - $ref: "#/components/parameters/LogSize"
        - $ref: "#/components/parameters/Nonce"
        - {name: collect, in: query, description: Adds the equal statements of up to f other replicas, schema: {type: boolean, default: false}}
        - {name: with_time, in: query, description: The statement includes the time of the current ballot, schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Statement"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/credentials/{roll_index}/{count}:
    get:
      operationId: getCredentials
      tags: [voting]
      summary: State the same for consecutive credentials
      parameters:
        - {name: roll_index, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - {name: count, in: path, required: true, schema: {type: integer, minimum: 1, maximum: 1024}}
        - $ref: "#/components/parameters/LogSize"
        - $ref: "#/components/parameters/Nonce"
      responses:
        "200": {$ref: "#/components/responses/Statement"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/entries:
    post:
      operationId: submitEntry
      tags: [log]
      summary: Log an entry of the replicas' operators or the registrars, and return its receipt
      description: Idempotent.
      parameters:
        - $ref: "#/components/parameters/LogSize"
        - name: wait
          in: query
          description: With false, a reschedule or, from manifest version 4, an embargo or a cancellation is answered with `postponement_pending` as soon as the replica has stored it
          schema: {type: boolean, default: true}
      requestBody:
        required: true
        description: An entry of at most 8,192 bytes
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {$ref: "#/components/responses/WrongListener"}
        "409": {$ref: "#/components/responses/Premature"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/RefusedEntry"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/roll-changes:
    post:
      operationId: submitRollChanges
      tags: [log]
      summary: Log a run of reissues and revocations in order, and return a receipt or an error for each
      description: Idempotent. An error is one replica's unsigned claim.
      parameters:
        - $ref: "#/components/parameters/LogSize"
      requestBody:
        required: true
        description: At most 65,536 bytes. A uint32 count up to 256, then each entry after its uint32 length, by ascending roll index
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: One result for each entry
          content:
            application/json:
              schema:
                type: object
                required: [replica_index, leader_index, results]
                properties:
                  replica_index: {$ref: "#/components/schemas/Count"}
                  leader_index: {$ref: "#/components/schemas/Count"}
                  results: {type: array, items: {type: object, properties: {receipt: {type: string}, error: {type: string}}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/log/prefix:
    get:
      operationId: getPrefixProof
      tags: [log]
      summary: Return the root of the first `size` entries and its consistency proof to `log_size`
      parameters:
        - {name: size, in: query, schema: {$ref: "#/components/schemas/Count"}}
        - {name: log_size, in: query, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "400": {$ref: "#/components/responses/Malformed"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/log/segment:
    get:
      operationId: getSegment
      tags: [log]
      summary: Return entries from index `start` with their proofs and a checkpoint
      description: Waits until a certified checkpoint is larger than `start`, and fails with 503 after 10 s.
      parameters:
        - {name: start, in: query, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "400": {$ref: "#/components/responses/Malformed"}
        default: {$ref: "#/components/responses/Failure"}
  /manifest.json:
    get:
      operationId: getManifest
      tags: [static]
      summary: Return the manifest, whose SHA-256 is the election id
      responses:
        "200": {$ref: "#/components/responses/Manifest"}
        default: {$ref: "#/components/responses/Failure"}
  /checkpoint:
    get:
      operationId: getCheckpoint
      tags: [static]
      summary: Return the newest certified checkpoint as a signed note
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Failure"}
  /tile/{path}:
    get:
      operationId: getTile
      tags: [static]
      summary: Return a tile of hashes or a bundle of entries
      description: The slashes in `path` are not percent-encoded.
      parameters:
        - {name: path, in: path, required: true, schema: {type: string, pattern: '^(entries|[0-6])/(x[0-9]{3}/)*[0-9]{3}(\.p/[0-9]{1,3})?$'}}
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Failure"}
  /blob/{id}/descriptor:
    get:
      operationId: getDescriptor
      tags: [static]
      summary: Return the descriptor whose SHA-256 is `id`
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Failure"}
  /blob/{id}/{chunk}:
    get:
      operationId: getChunk
      tags: [static]
      summary: Return one chunk of a blob, of at most 1 MiB
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
        - {name: chunk, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/status:
    get:
      operationId: getStatus
      tags: [display]
      summary: Return this replica's view of the election
      description: Served while the replica is rejoining too. Above 100 requests a second it is built once a second.
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/signed-status:
    get:
      operationId: getSignedStatus
      tags: [display]
      summary: Return the status that f + 1 replicas have signed, which any cache may serve
      description: Rebuilt every 2 s.
      responses:
        "200": {$ref: "#/components/responses/SignedStatus"}
        default: {$ref: "#/components/responses/Failure"}
  /:
    get:
      operationId: getVotingPage
      tags: [display]
      summary: Return the voting page
      description: Served only with `--serve-voting-page` or `--voting-page`.
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Failure"}
  /index.html:
    get:
      operationId: getVotingPageByName
      tags: [display]
      summary: Return the voting page
      description: Served only with `--serve-voting-page` or `--voting-page`.
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Failure"}
  /complete.html:
    get:
      operationId: getCompleteVotingPage
      tags: [display]
      summary: Return the voting page with all its parts, for a local copy
      description: Served only with `--serve-voting-page` or `--voting-page`.
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Failure"}
  /parts/{name}:
    get:
      operationId: getVotingPagePart
      tags: [display]
      summary: Return a script that the voting page loads on demand
      description: Served only with `--serve-voting-page` or `--voting-page`.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The script, whose hash the page holds.
          content:
            text/plain:
              schema: {type: string}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Failure"}
  /election.json:
    get:
      operationId: getPageConfiguration
      tags: [display]
      summary: Return the election id and the replicas' URLs for the voting page
      description: Served only with `--serve-voting-page` or `--voting-page`.
      responses:
        "200": {$ref: "#/components/responses/PageConfiguration"}
        default: {$ref: "#/components/responses/Failure"}
components:
  parameters:
    LogSize:
      name: log_size
      in: query
      description: The size of the newest checkpoint that the client has verified; default 0. The answer is at least that new.
      schema: {$ref: "#/components/schemas/Count"}
    Nonce:
      name: nonce
      in: query
      description: A value that a signed statement repeats; default zeros.
      schema: {$ref: "#/components/schemas/Hash"}
  responses:
    Bytes:
      description: A binary format of specification/log.md
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
    Text:
      description: A checkpoint or a receipt, as in specification/log.md
      content: {text/plain: {schema: {type: string}}}
    Page:
      description: One self-contained HTML file
      content: {text/html: {schema: {type: string}}}
    Manifest:
      description: Canonical JSON; specification/election.md defines the nested objects
      content: {application/json: {schema: {$ref: "#/components/schemas/Manifest"}}}
    Status:
      description: The status document, which is one replica's unsigned view
      content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
    SignedStatus:
      description: specification/status.md explains the two texts
      content:
        application/json:
          schema:
            type: object
            required: [format_version, report, report_signature]
            properties:
              format_version: {type: integer, const: 1}
              status: {type: string}
              signatures: {type: array, items: {$ref: "#/components/schemas/ReplicaSignature"}}
              outcome_receipts: {type: array, items: {type: string}}
              report: {type: string}
              report_signature: {$ref: "#/components/schemas/ReplicaSignature"}
    PageConfiguration:
      description: The defaults of the voting page
      content:
        application/json:
          schema:
            type: object
            required: [format_version, election_id, replicas]
            properties:
              format_version: {type: integer, const: 1}
              election_id: {$ref: "#/components/schemas/Hash"}
              replicas: {type: array, items: {type: string}}
              manifest: {type: string, description: The text of manifest.json}
    Receipt:
      description: The entry is in a certified log. The proof leads from `log_size` to the checkpoint of the receipt
      content:
        application/json:
          schema:
            type: object
            required: [receipt, consistency_proof]
            properties:
              receipt: {type: string, pattern: '^c2sp\.org/tlog-proof@v1\n'}
              consistency_proof: {$ref: "#/components/schemas/Base64"}
    Statement:
      description: A statement that this replica has signed
      content:
        application/json:
          schema:
            type: object
            required: [statement]
            properties:
              statement: {$ref: "#/components/schemas/Base64"}
              peer_statements: {type: array, items: {$ref: "#/components/schemas/Base64"}}
    Malformed:
      description: A wrong length, type, version or parameter, or an invalid point or scalar
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: {type: string, enum: [malformed]}
              message: {type: string}
    WrongListener:
      description: Trustees submit their entries to the node listener
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: {type: string, enum: [wrong_listener]}
              message: {type: string}
    Absent:
      description: The entry is not in the log, as the signed statement says
      content:
        application/json:
          schema:
            type: object
            required: [error, message, statement]
            properties:
              error: {type: string, enum: [absent]}
              message: {type: string}
              statement: {$ref: "#/components/schemas/Base64"}
    NotFound:
      description: No such file or roll index
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: {type: string, enum: [not_found, not_on_roll]}
              message: {type: string}
    Premature:
      description: >-
        The entry is not valid now, but could become valid. With `unknown_credential`, the key is not that of the roll index, which
        a reissue could change. With `unknown_replaced_hash`, the replaced ballot is not logged, and may be in flight.
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: {type: string, enum: [polls_not_open, polls_suspended, unknown_credential, unknown_replaced_hash, premature]}
              message: {type: string}
    TooLarge:
      description: The body exceeds its limit
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: {type: string, enum: [body_too_large]}
              message: {type: string}
    RefusedBallot:
      description: |
        The ballot can never be valid, as the signed statement says. One replica's refusal is not final.
        - `invalid_signature`, `invalid_proof`: an altered ballot, a ballot of another election, or a copied ciphertext
        - `not_on_roll`, `revoked_credential`, `revoked_index`: an ineligible credential
        - `stale_replaced_hash`: another ballot of the credential was logged first
        - `already_voted`: revoting is off
        - `invalid_content`: revoting is off, and the ballot names one that it replaces
        - `reused_ephemeral_key`: a logged ballot has the same encryption randomness
      content:
        application/json:
          schema:
            type: object
            required: [error, message, statement]
            properties:
              error: {type: string, enum: [invalid_signature, invalid_proof, invalid_content, not_on_roll, revoked_credential, revoked_index, stale_replaced_hash, already_voted, reused_ephemeral_key, polls_closed]}
              message: {type: string}
              statement: {$ref: "#/components/schemas/Base64"}
    RefusedEntry:
      description: The entry can never be valid
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: {type: string, enum: [invalid_signature, invalid_proof, invalid_content, duplicate, obsolete, limit_reached, not_on_roll, revoked_credential, revoked_index, already_voted, polls_closed]}
              message: {type: string}
    RateLimited:
      description: Too many revotes of one credential
      headers: {retry-after: {required: true, description: Seconds, schema: {type: integer}}}
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: {type: string, enum: [rate_limited]}
              message: {type: string}
    Unavailable:
      description: |
        Send the same request to another replica. A submitted entry may still be logged.
        - `postponement_pending`: the board is down, or the request has `wait=false`. The replica has stored the order and submits it later; the string `replica_index` names it
        - `rejoining`, `no_recent_tick`: the replica's state may be stale
        - `slow`: another replica would save the ballot far sooner
        - `fork_alarm`: the log has forked, so the replica accepts no ballot
        - `behind`: the replica did not reach `log_size` within 1 s
        - `behind_after_outcome`: the same, and its log holds the outcome, so it may never grow
        - `replicating`: the replica is copying that blob from its peers
        - `stopping`: the replica is shutting down
        - `overloaded`: a limit is reached
        - `timeout`: the board did not certify the entry within 20 s; it stays pending
      headers: {retry-after: {required: true, description: Seconds, schema: {type: integer}}}
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: {type: string}
              message: {type: string}
    Failure:
      description: |
        Any route may fail with 503 and `Retry-After`, or with:
        - 400 `malformed`, 404 `not_found`, 405 `method_not_allowed`
        - 414 `uri_too_long`: the request line exceeds 4 KiB
        - 431 `headers_too_large`: the headers exceed 8 KiB. Over HTTP/2 there is no JSON error above 32 KiB, or behind nginx above 8 KiB when compressed
        - 500 `internal_error`: a local failure, recorded in the replica's log
        - 412 `precondition_failed`, 502 `unreachable`: only from the supplied reverse proxy
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: {type: string}
              message: {type: string}
  schemas:
    Count: {type: integer, minimum: 0}
    TimeMs: {type: integer, minimum: 0, description: Epoch milliseconds of the board's clock}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    Base64: {type: string, pattern: "^[A-Za-z0-9+/]*={0,2}$"}
    ReplicaSignature:
      type: object
      required: [replica_index, signature]
      properties:
        replica_index: {$ref: "#/components/schemas/Count"}
        signature: {type: string, pattern: "^[0-9a-f]{128}$"}
    Manifest:
      type: object
      required: [format_version, nonce, rehearsal, title, questions, opening_time, closing_time, revoting_allowed, revote_interval_ms, minimum_ballot_count, timeouts, replicas, mixers, registrars, replica_committee, mixer_committee, roll]
      properties:
        format_version: {type: integer, enum: [1, 2, 3, 4]}
        nonce: {$ref: "#/components/schemas/Hash"}
        rehearsal: {type: boolean}
        title: {type: object, additionalProperties: {type: string}}
        questions: {type: array, items: {type: object}}
        presentation: {type: object, description: The helpline and translations; optional from version 4}
        opening_time: {type: string}
        closing_time: {type: string}
        revoting_allowed: {type: boolean}
        revote_interval_ms: {$ref: "#/components/schemas/Count"}
        minimum_ballot_count: {$ref: "#/components/schemas/Count"}
        timeouts: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
        rules: {type: object, description: Absent in version 1}
        replicas: {type: array, items: {type: object}}
        mixers: {type: array, items: {type: object}}
        registrars: {type: array, items: {type: object}}
        replica_committee: {type: object}
        mixer_committee: {type: object}
        roll: {type: object}
    Status:
      type: object
      required: [format_version, election_id, phase, board_time_ms, open_time_ms, close_time_ms, scheduled_open_time_ms, reschedule_count, replica, turnout, trustees, cascade, waiting, health]
      properties:
        format_version: {type: integer, const: 1}
        election_id: {$ref: "#/components/schemas/Hash"}
        phase: {type: string, enum: [key_ceremony, awaiting_opening, voting, suspended, mixing, embargoed, decryption, finished], description: "`suspended` began with the tick at `waiting.since_time_ms`"}
        board_time_ms: {$ref: "#/components/schemas/TimeMs", description: "The newest tick"}
        open_time_ms: {$ref: "#/components/schemas/TimeMs", description: "The actual time once passed, else the scheduled one"}
        close_time_ms: {$ref: "#/components/schemas/TimeMs", description: "The actual time once passed, else the scheduled one"}
        scheduled_open_time_ms: {$ref: "#/components/schemas/TimeMs", description: "The opening time that the next postponement must name"}
        reschedule_count: {$ref: "#/components/schemas/Count", description: "The sequence number that the next postponement must name"}
        embargo_time_ms: {$ref: "#/components/schemas/TimeMs", description: "The current end of the embargo, if there is one"}
        cancellation:
          type: object
          required: [log_index, time_ms, reason]
          properties:
            log_index: {$ref: "#/components/schemas/Count"}
            time_ms: {$ref: "#/components/schemas/TimeMs"}
            reason: {type: string}
        roll_changes: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}, description: "`reissue_count`; the revocations' `paper_count` and `ineligible_count`; `ballot_count_after_reissue`; `replaced_ballot_count`, for ballots replaced with a later key"}
        replica: {$ref: "#/components/schemas/ReplicaStatus"}
        turnout: {$ref: "#/components/schemas/Turnout"}
        trustees: {type: array, items: {$ref: "#/components/schemas/TrusteeStatus"}}
        cascade: {type: array, items: {$ref: "#/components/schemas/CascadeStep"}, description: "One element for each lease"}
        waiting: {$ref: "#/components/schemas/Waiting"}
        health: {$ref: "#/components/schemas/Health"}
        forecast:
          description: "Present from the close to the outcome"
          type: object
          required: [step_count, blocked, deadlines]
          properties:
            result_time_ms: {$ref: "#/components/schemas/TimeMs", description: "The expected time of the result, from the mean of the `step_count` shuffles so far"}
            step_count: {$ref: "#/components/schemas/Count"}
            blocked: {type: boolean, description: "A margin is negative, so there is no `result_time_ms`"}
            deadlines:
              description: "The latest end of the present wait for each awaited node that the count can do without"
              type: array
              items:
                type: object
                required: [node, time_ms]
                properties:
                  node: {$ref: "#/components/schemas/Node"}
                  time_ms: {$ref: "#/components/schemas/TimeMs"}
        result: {$ref: "#/components/schemas/Result", description: "Present once a certified checkpoint on this replica's disk holds the outcome"}
    ReplicaStatus:
      type: object
      required: [index, availability, log_size, leader_index, connected_peer_indexes, counters]
      properties:
        index: {$ref: "#/components/schemas/Count"}
        availability: {type: string, enum: [ready, rejoining, no_recent_tick]}
        log_size: {$ref: "#/components/schemas/Count"}
        leader_index: {type: integer}
        connected_peer_indexes: {type: array, items: {$ref: "#/components/schemas/Count"}}
        counters:
          type: object
          additionalProperties: {$ref: "#/components/schemas/Count"}
          description: |
            - `voting`: 1 once the replica counts towards the quorum; a `ready` one may still await its rejoin nonce
            - `shares_checked`: 1 once the election has ended and the log names each trustee that sent this replica a false decryption share
            - `pending_ballots`; `pending_entries`, which await a block, those from peers included
            - `rejected_ballots.CODE`, `active_requests.CLASS`, `refused_requests.CLASS` (429 and 503)
            - `open_connections`, `refused_connections.KIND`, `refused_node_connections.KIND`, `refused_consensus_connections.KIND`
    Turnout:
      type: object
      required: [roll_size, voter_count, ballot_count, history]
      properties:
        roll_size: {$ref: "#/components/schemas/Count"}
        voter_count: {$ref: "#/components/schemas/Count"}
        ballot_count: {$ref: "#/components/schemas/Count", description: "Includes replaced ballots"}
        history: {type: array, items: {$ref: "#/components/schemas/TurnoutSample"}, description: "Up to 256 samples"}
    TurnoutSample:
      type: object
      required: [time_ms, voter_count]
      properties:
        time_ms: {$ref: "#/components/schemas/TimeMs"}
        voter_count: {$ref: "#/components/schemas/Count"}
    Node:
      type: object
      required: [role, index]
      properties:
        role: {type: string, enum: [mixer, replica]}
        index: {$ref: "#/components/schemas/Count"}
    TrusteeStatus:
      type: object
      required: [node, ceremony, commitment, cascade, decrypted]
      properties:
        node: {$ref: "#/components/schemas/Node"}
        ceremony: {type: string, enum: [none, dealt, confirmed, removed, accused, share_lost], description: "After a complaint about the confirmed key, the dealer is `accused` and the complainer `share_lost`"}
        commitment: {type: string, enum: [not_required, none, pending, accepted, rejected]}
        cascade: {type: string, enum: [none, absent, ready, leased, under_review, accepted, excluded, out_of_attempts]}
        decrypted: {type: boolean, description: "Whether it has posted a share"}
    CascadeStep:
      type: object
      required: [node, attempt, start_time_ms, outcome]
      properties:
        node: {$ref: "#/components/schemas/Node"}
        attempt: {$ref: "#/components/schemas/Count"}
        start_time_ms: {$ref: "#/components/schemas/TimeMs"}
        end_time_ms: {$ref: "#/components/schemas/TimeMs"}
        outcome: {type: string, enum: [leased, expired, voided, pending, accepted, rejected]}
        evidence: {type: string, description: "For an exclusion, the shuffle's log index and failed checks"}
    Waiting:
      type: object
      required: [nodes, since_time_ms, next_step]
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        since_time_ms: {$ref: "#/components/schemas/TimeMs"}
        next_step: {type: string}
    Health:
      type: object
      required: [release, nodes, margins]
      properties:
        release: {type: string}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeHealth"}}
        margins: {type: array, items: {$ref: "#/components/schemas/Margin"}, description: "One element for each role and threshold still ahead"}
    NodeHealth:
      type: object
      required: [node, state, since_time_ms, missed_ceremony]
      properties:
        node: {$ref: "#/components/schemas/Node"}
        state: {type: string, enum: [ready, not_ready, unreachable, other_election]}
        since_time_ms: {$ref: "#/components/schemas/TimeMs", description: "By this replica's own clock"}
        release: {type: string, description: "The node's claim"}
        alarm: {type: string, description: "The node's claim"}
        missed_ceremony: {type: boolean}
        voting: {type: boolean, description: "Only for a replica"}
        duplicate_key: {type: boolean}
        lacks_blobs: {type: boolean, description: "Only for a replica"}
        link_rate_mbps: {type: integer, description: "A mixer's claim"}
    Margin:
      type: object
      required: [threshold, role, available_count, required_count, member_count]
      properties:
        threshold: {type: string, enum: [voting, ceremony, shuffle, decryption]}
        role: {type: string, enum: [mixer, replica]}
        available_count: {$ref: "#/components/schemas/Count"}
        required_count: {$ref: "#/components/schemas/Count"}
        member_count: {$ref: "#/components/schemas/Count"}
    Result:
      type: object
      required: [outcome, counted_ballot_count, invalid_ballot_count, tally]
      properties:
        outcome: {type: string, enum: [certified, too_few_ballots, cancelled]}
        counted_ballot_count: {$ref: "#/components/schemas/Count"}
        invalid_ballot_count: {$ref: "#/components/schemas/Count"}
        tally: {type: object, additionalProperties: {$ref: "#/components/schemas/QuestionTally"}}
    QuestionTally:
      type: object
      required: [choices, blank]
      properties:
        choices: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
        blank: {$ref: "#/components/schemas/Count"}
