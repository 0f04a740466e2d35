# Two ways to lose a signed embargo extension

**Found by** two testers (model), by reading. Both were reproduced on seven replicas and four mixers, in a rehearsal. Neither decrypts before the logged embargo time.

**A postponement voids it.** With the embargo at 30 s after the original close, an extension to 40 s was signed, and the close was postponed by 20 s. `submit` exited 1 with
"the embargo already lasts until" the 50th second, and the phase was `embargoed` at 43 s. An extension has no sequence number, so it is refused only if the embargo
already reaches its time, and nothing moves the embargo back. What the operators signed, "nothing is decrypted before", holds. Not a bug.
`EmbargoTest.postponementVoidsOnlyAnExtensionWhoseTimeItCovers` tests the boundary.

**An outage defeats it.** An extension to one hour was signed, and three replicas were killed across the embargo's end. `submit` exited 1 with "the entry has no receipt yet".
When they returned the election finished, and a repeated `submit` got "the embargo has ended". The specification says so: an extension is invalid once the election is sealed and not
embargoed. No receipt was issued, no command reported success, and only postponements are promised to be stored during an outage. No promise is broken.

Storing extensions would not close the gap, because the first tick after the outage ends the embargo before any entry is admitted. That needs a window after an outage, like the
suspension of the polls: a new rule and manifest version, which would delay every such result. It was not added. The officials' guide now states the limit.

A later check on four replicas gave the same: during an outage `extend-embargo submit` exits 1 with "the entry has no receipt yet and may still be logged", and never reports
the extension as pending. The proposal rule for [due postponements](postponement-in-a-short-outage.md) could now carry a stored extension without a new manifest version. That would be a new feature.
