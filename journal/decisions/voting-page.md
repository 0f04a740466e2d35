# Delivering the voting page

## Problem

Whoever serves the page can read and change a vote. So the page needs a hash that anyone can reproduce and compare, and
it must work from a saved copy. It must also reach every replica, whose addresses are not in the manifest, and no other host.

## Options

Only the last option of each pair was built; the others were rejected by reasoning, without measurements.

| Option | Consequence |
| --- | --- |
| Separate HTML, script and style files | A hash over several files needs its own tool, and a saved copy needs all of them |
| One HTML file whose policy names its script and style by hash | `sha256sum` checks it. All three languages and the watch page load with the ballot: 65 KB compressed, against a budget of 150 KB |
| The replica writes the election id and addresses into the page | Each election and address change has another hash |
| A constant page, with `election.json` beside it and the id in the letter's link | One hash for a release. The page's own policy cannot name the replicas, so the host's header narrows it |
| The pending ballot in `sessionStorage` | Closing the tab loses it |
| The pending ballot in `localStorage` | It survives, and holds no secret. The next user of the computer meets it |

## What failed

- The first version resumed any pending ballot. On a shared computer, the next voter would have scanned a letter and read
  "Your ballot is saved" about somebody else's. A letter's link now resumes only its own voter's ballot, and every
  restored ballot is shown with its voter number.
- The client hashed any response to `manifest.json`, so the body of a 503 looked like a substituted election. And a real
  mismatch was reported only after the 25 s timeout. Now only a 200 is hashed, and the error comes once every replica has
  sent a mismatch.
- A guard against double clicks on the cast button alone left the second click free to press whatever the next screen put
  there, such as "Finish". All buttons now ignore it.
- axe found secondary buttons unreadable under the pointer, only because the pointer happened to rest on one.
- Each Schnorr proof recomputed its public key. Passing the key in cuts signing from four multiplications to two. With
  the CPU slowed 4 times, encrypting and signing took 101 + 191 ms before and 27 + 20 ms after. These are single runs on an
  overloaded machine: encryption did not change, so most of the difference is noise.

## Trial in Firefox and WebKitGTK

The page had run only in Chromium. A WebDriver script drove Firefox ESR 153.9 (geckodriver, headless, 375 px) and
WebKitGTK 2.50.6 (MiniBrowser under Xvfb, whose window does not shrink below 447 px) against
`demo --interactive --replicas=4 --mixers=1 --voters=20`, over HTTP on the loopback address. Both browsers passed:

- typed codes, a mistyped code, the link with all codes, and two letters' links in turn;
- the questions, the browser's Back button, the review, a challenge and its opening, the cast and a revote;
- the receipt's download, compared byte for byte, and its check by file and by tracking code;
- a reload with a pending ballot while 2 of 4 replicas were paused, and the receipt once they resumed;
- a cast from a local copy of the page;
- after the close, "Your ballot was counted", and the audit's seven totals for 27 ballots.

The screenshots and the DOM showed three faults. The first two were checked again in both browsers after the fix.

| Fault | Cause | Fix |
| --- | --- | --- |
| The code fields had `autocorrect="on"` in Firefox, and also in Chromium | The source said `autocorrect="off"`. Preact assigns a DOM property if one exists; this one is boolean, and `"off"` is truthy. WebKitGTK has no such property | `autoCorrect`, which Preact sets as an attribute. A test reads the rendered attributes |
| The language menu was white on light grey in WebKitGTK | The native control uses the text color and ignores the background | `appearance: none` and an arrow image. A test reads the computed style |
| The turnout chart's end time started in the middle of the axis once it wrapped | Left alignment | `text-align: end` |

No captured screen scrolled horizontally. Firefox's console had no error from the page. WebKitGTK's console output could
not be captured, so listeners added after each load recorded uncaught errors and policy violations: none on the captured
screens. As a control, both browsers blocked and reported a request to an origin outside `connect-src`. WebKitGTK's
screenshot command timed out, so its screenshots came from the X server.
