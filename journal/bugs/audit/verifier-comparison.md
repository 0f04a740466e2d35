# Versions 2 and 3 had no test vectors, and the verifiers named different rules

**Found by** a review (model), and then by `verifier-agreement.test.ts` on new false boards.

**How it showed.** Only version 1 had vectors, and many rules of versions 2 and 3 had no false board. With one for each, both verifiers
refused every board, but the second named another rule than the specification on seven:

| Entry | It said | Correct |
| --- | --- | --- |
| A Reschedule with number 1,000, a close before the opening, or in the year 10000 | `premature`, `invalid_content` | `malformed` |
| A Complaint about a dealer beyond the manifest | `premature` | `invalid_content` |
| An EmbargoExtension above 2^53 | `malformed` | `invalid_content` |
| A Ready or Shuffle that a rejection of an earlier shuffle could still make valid | `limit_reached`, `duplicate` | `premature` |

**Cause.** It chose codes by the author's present status, although version 2 can void a shuffle and undo a floor. It read times as
53-bit numbers.

**Fix.** A code is permanent only if no later log admits the entry; that also covers a Ready for a later attempt and a Verdict on a
voidable author's next shuffle. Quorum entries read times as ticks do. The servers did not change.

**Tests.** `vectors-2.json` and `vectors-3.json`, whose archives the releases 194d8c7 and c8ae316 verify too. `LeaseSamples`, `ManifestSamples`,
`RuleSamples` and `VerifiableShareSamples`. `RandomTrace` offers random signed entries of all three versions to both implementations. On 90 traces
they never differed on validity; the test suite runs 9.

**Failed attempt.** Requiring equal codes on the traces. Most refused entries break several rules, and the specification allows the code of any.

**Cost.** None at run time.
