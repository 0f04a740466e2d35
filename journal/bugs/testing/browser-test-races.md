# Races in the browser tests

**Symptom.** CI failed once in "casts one ballot on a double click": after `page.reload()`, the QR image did not appear within 60 s.
Either the test was wrong, or the page had lost a receipt.

**Cause.** The load event precedes the response for `election.json`, and until that response the page shows only "Contacting the election's servers".
`scanQrCode` asked `isVisible()`, which does not wait, whether the button for the code was there. It was not, so nothing pressed it. With each request
and response delayed by up to 400 ms, the first run failed at the same line. The page keeps the receipt: the test "a reload that connects late restores
the receipt" holds that response back, and then finds the tracking code in the QR code.

**The search for others.** `MIXVOTE_BROWSER_SLOWDOWN=page` throttles the CPU threefold, delays each `fetch` at random, and holds each click for 100 ms.
`=test` waits 300 ms after each action. Copies with delays of 3 s and 2 s ran too. All runs shared 2 or 3 cores with other work.

| Race | Found by | Fix |
| --- | --- | --- |
| `scanQrCode` after a reload | CI, then `page` | It waits for the button or the image |
| The ballots sent were compared before the request had left: a jump of the page's clock shows "Not saved yet" without any network | `page` | The test waits for the cast's response or failure |
| `lang` was read once the manifest's French text showed, but the page's own texts were still loading | `page`, in its second run | It waits for a text of the page |
| A section's heading takes the focus when its part has loaded. Between Playwright's focus and its Enter, that loses the key; a held part reproduced it | A plain run on busy cores, after every slowed run had passed this test | The test awaits each section, and `scanQrCode` dispatches its click |
| `lang` after a reload: the page shows English if its texts take over 3 s | Reading | The same |
| A request that was issued before "Stop" could reach the mock after its network was restored | Reading | A later request must pass first |
| A status notice or a receipt's check can move a button between press and release, which loses the click | Reading | The test waits for the notice, or uses Enter |
| A text was awaited that the previous section also shows | Reading | It waits for the section in between |
| A repeated status poll could pass for the retry of a lookup | Reading | It counts only lookups |

The last five never failed in a run. No assertion was loosened, and no timeout changed.

**Wrong guesses.** Slowing the test instead of the page found nothing. `finished-board` and `rollback` mock the timers but not `Date`, and looked
dependent on speed; 44 and 87 runs on busy cores passed, as did 208 runs of `status`, `requests`, `voter-state` and `verifier-timeouts`.

**What remains.** Neither slowdown widens a race inside one Playwright action, so more of those may exist. The real cluster's tests and the comparison with the load generator run in real time. The comparison assumes that a response
takes less than the page's hedge delay of 4 s, of which its servers use 1.1 s.
