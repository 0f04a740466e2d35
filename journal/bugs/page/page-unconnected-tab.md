# A tab that could not connect kept its letter's code past Finish

**Found by** a tester (model), in Chromium on a real election. A voter scanned both letters during an outage, scanned them again later,
voted and pressed Finish. The first tabs then connected and showed both codes, with which the next user replaced her ballot.

**Cause.** The session and its idle deadline began only once the page had connected. Until then the tab held the link's parameters, and
afterwards it treated them as a fresh scan.

**Fix.** A link with a voter number or a code stores a random token on arrival, which Finish and a sign-in delete. When the page
connects, it drops those parameters if the token has changed or 10 minutes have passed.

A second tester (model) found that a connection after 9 minutes started a new idle timeout. It now counts from the link's arrival.

**Rejected.** Dropping them at the first failed connection makes every voter scan again after a short outage, and misses a tab that
the phone suspends during its first attempt.

**Cost.** After an outage of over 10 minutes, a voter scans the letters again.

**Tests.** "a letter that waits for a connection expires with …" in `web/test/screens/sessions.ts`.
