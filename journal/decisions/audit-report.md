# What an audit reports

## Problem

Both verifiers of 0.1.0 gave the right verdict on every false board tried, but said too little. An election in which the
registrars replaced every vote, or the board was up for seconds, verified without comment. Failures named no author. `verify`
dropped every `--receipt` but the last. A failed batch check was discarded if the single checks passed, so a proof was
accepted if either form accepted it. `verify` had that fault twice, for ballots and for aggregate shares.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Should reissues, outages or repeated keys fail the audit? | No: they are reported as facts | A threshold is a legal judgement, and would change the validity of stored elections |
| Where to compute the facts | An observer of the auditor's `ElectionState` | In the state, every replica would carry them. A second pass would repeat the schedule's rules |
| Which entries they cover | Those up to the outcome | The log keeps growing, so two exports cited different checkpoints |
| Times of reissues and outages | Reissues by hour, and the 20 longest outages | One line each: a roll may have 100,000 changes |
| Repeated keys | Sort one `long` for each key, then compare within equal hash codes | A map of all keys needs several objects for each. Neither was timed |
| Retrying while following | At the failed blob read, on the reading thread. The log resumes at its applied prefix from a new checkpoint | Retrying a tile in place would never end once a mirror deletes that partial tile |
| Symbolic links in an archive | Both verifiers follow them | Refusing them would reject archives that `audit` accepted, such as blobs on another volume |
| A file that is no receipt | The status `invalid` and exit status 2; the election stays verified | `NOT VERIFIED` read like a fork |

## What failed

The first comparison of the two verifiers' facts found a difference: the TypeScript state keeps its suspension time after
the close, so a suspension that ended in the close was missing from its list. The comparison covers text and JSON on every sample.

A Plaintexts entry without enough aggregate shares cannot be refuted from its own shares. It could be compared with the proven
plaintexts of its shard, but that is a new rule for an entry that affects nothing, so `security.md` was corrected instead.
