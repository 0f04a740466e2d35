# The page's host, or one registrar, can read and change browser voters' choices

**Found by** a review (model). It needs no run: a browser executes whatever the address on the letter serves.

**Why no change to this code removes it.** The voter types the choice into a program that the attacker supplies. Any check that we add
to the page is absent from the attacker's copy, and any rule that we add to `registrar letters` is absent from the letter that a dishonest
registrar prints. A defence must run outside both, and a stock browser has none: it pins no hash for a top-level document.

| Option | Why it fails |
| --- | --- |
| Pin the page's address or hash in the manifest | The honest page and commands would check it, and the attacker runs neither |
| Subresource integrity, or a loader that compares several hosts | The host supplies the loader |
| A service worker from an earlier visit | Voters come once, and the host can replace it |
| Send the test ballot's QR code to another host | The attacker's page draws the QR code. The test never shows reading |
| Code voting, with a code for each choice and return codes | It does remove the page from the trust model, but is another protocol with other letters and proofs. Registrars together would know the choices |

**What was already removed.** A local copy's QR codes name no host. Letters tell voters that all must show the same address, and can
print the page's hash. A voter who checks that hash, or uses `mixvote vote`, depends on no host and no single registrar.

**Change.** The README said without qualification that no small coalition can alter or unmask a vote. It now says that this holds for the
servers, and lists this limit among the known issues.

**Test.** "a dishonest host cannot read the choices", in `web/test/dishonest-host.test.ts`, is expected to fail.
