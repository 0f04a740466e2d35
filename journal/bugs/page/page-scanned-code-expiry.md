# Each scan renewed the 10 minutes of the codes scanned earlier

**Found by** a tester (model), by reading.

**Symptom.** With three registrars, scanning the second letter stored the first letter's code for 10 more minutes.

**Cause.** The codes are stored together, and each write set a new expiry.

**Fix.** A write that carries over a stored code keeps the stored expiry, for the cookie too. A link that itself has every stored code starts a new period.

**Cost.** All letters must be scanned within 10 minutes of the first.

**Test.** "another letter does not prolong the storage of an earlier code" in `web/test/screens/sessions.ts`.
