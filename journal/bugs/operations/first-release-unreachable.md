# A node of 0.1.0 showed only as unreachable

**Found by** a tester (model), and repeated with a mixer of 0.1.0 beside a present replica.

**Cause.** Its certificate names no election, so the TLS handshake fails before it can state its release.

**Fix.** The node stays unreachable, which is true, but a pinned key in a certificate without an election id now gives it the release 0.1.0. So `status` also lists it
under "Other release", `--require-ready` fails, and `PeerMismatch` fires.

**Cost.** That release is unauthenticated, like the state `other_election`: whoever controls the node's address can cause the alert, but could cut the node off anyway.
This was first a reason to change nothing. The fix was not rerun with a real node of 0.1.0.

**Test.** `FirstReleasePeerTest#nodeOfTheFirstReleaseIsReportedWithItsRelease` probes a mock listener with that
release's certificate.
