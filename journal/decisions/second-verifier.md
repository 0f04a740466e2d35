# Testing the specification with a second verifier

**Problem.** Replicas, mixers and `audit` run one state machine and one proof verifier, so a fault in either passes every
audit. Nobody had shown that the specification is enough to check an election.

**Method.** A model that had read no Java wrote `web/src/verifier` from the documents and the voting page's protocol code.
The proofs and state rules were written before it saw a sample archive. Its first run verified all 12 good samples. It gave
`audit`'s reason for all 42 bad ones, after the two names marked † below had been taken from their verdicts. No hash input,
byte format or equation needed a guess.

## Where it had to guess

Each guess was settled by running the `mixvote` command on a manifest or board made for the question (28 manifests, 21
boards), or by asking `audit`'s maintainer, also a model. Each answer is now in the specification.

| Question | Guess | Right? |
| --- | --- | --- |
| Which Ed25519 equation? RFC 8032 allows two, and a signer can make them disagree | Cofactored | Yes. A verifier on OpenSSL alone would refuse a valid board because of one Byzantine trustee |
| An off-curve point in a proof inside an entry: invalid log, or false proof? Two pages suggested the latter | Invalid log | Yes |
| Is a complaint valid after confirmation? | Yes, and starts a round | Yes |
| Does falling below the floor clear the deadline? | Yes | Yes |
| When can "nobody else take part"? | All have dealt, removed dealers too; all dealers have confirmed | Yes |
| Are undecided commitments verified and blamed? Is a verdict valid after the seal? | Yes, both | Yes |
| May a tick or rejoin nonce repeat? Two pages said that no entry may | Yes | Yes |
| May a reissue's part be the identity? | Yes | Yes |
| Which characters are "control"? How long is a name? | Category Cc; 200 | Yes |
| Syntax of a language tag | Any number of subtags | No: at most 3 |
| Blank texts, and ids with outer white space | Valid | No |
| Times before 1970; offsets above 18 hours | Valid | No |
| Offsets with seconds; a close less than 1 ms after the opening | Invalid | No |
| Code of a decreasing tick † | `invalid_content` | No: `obsolete` |
| Code of signers that do not ascend | `invalid_signature` | No: `malformed` |
| Name of the check for an unfinished log † | `transcript.unfinished`, as specified | No: `audit.unfinished` |

The pages also used `label(...)` both with and without its prefix, and did not say how to check a receipt against an
archive. `docs/specification.md` now covers both. `cascade.chain` cannot fail once the state rules hold, so the verifier
has no such check.

One disagreement was the verifier's own fault. It reused the voting page's reader, which refuses a `u64` from 2^53 on, and
so refused a valid tick. None was a fault of `audit`.

## Arithmetic

CPU times on a shared 2-vCPU machine with Node.js 20, so only the ratios mean much.

| Operation | `@noble/curves` | Chosen |
| --- | --- | --- |
| Decompress a point | 127 µs | 46 µs with OpenSSL's `ECDH.convertKey` |
| Sum of 10,000 products, three alternating runs | 1.9 to 2.4 s with its `pippenger` | 1.2 to 1.4 s with batched affine additions |

The affine additions were expected to gain a factor of 3 to 4 (6 multiplications of 0.36 µs against a complete addition of
7.3 µs), and gain 1.6. WebAssembly field arithmetic would be the next step, but was not tried: this verifier is for
reading, and `audit` covers the large elections. For the same reason each proof is checked by itself, equation by equation,
and only ballots, aggregate shares and `posc.chain` are batched.
