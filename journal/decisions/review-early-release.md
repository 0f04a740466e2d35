# Review of sending ahead of a lease

A model that wrote none of the change read it against the design, and ran the relay's scenarios.

| Defect | Found by | Fix |
| --- | --- | --- |
| The next holder announced its predecessor's blob before it was logged, and held its readers until its own lease ended | Reading, then a failing test | An early transfer ends when the log names its blob |
| A holder announced the next holder's output too, so relays answered 403 from the wrong plan | Reading, then a failing test | Chunk requests name the holder |
| Recipients that withhold receipts filled the holder's window: about 18 s a step | Calculation | A limit for each recipient |
| An early announcement timed out before its lease, and faulty peers delayed that failure: about 48 s a step | Calculation | The announcement is repeated meanwhile |
| A replica that was next ran the duty too; its board ignored the call | The stricter history checker | Only mixers run it |

Making a blob belong to the first transfer that announces it was rejected: a holder's announcement queues behind its own chunks, so a
faulty trustee can win that race and have the honest one refused.

The first wrong guess was that the scenarios with relayed lists cover sending ahead. `cheat-in-relayed-shuffle-version-4` passed without one
early send, because its reply has 2 chunks and 9 trustees need 3. `faults-in-early-sends` had 2 or 3 in each of five runs. It does not require any, since
their number depends on the machine's load.

The successor cannot know that a proof is public. A faulty holder can exclude the honest replicas from relaying, so that faulty ones become
every chunk's first backups. Privacy rests on the secrets' derivation from the input, not on that order.
