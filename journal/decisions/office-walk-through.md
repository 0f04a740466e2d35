# A model's walk-through of the officials' manual

A model that had written none of these commands followed `docs/officials.md`, and `docs/deployment.md` for their order. It used the package, with 4 replicas and 4 mixers as
processes on loopback, 2 registrars and 30 voters, in a binding election. A script drove Chromium from the links and codes of the mail-merge files. No person took part, and nothing was printed or scanned.

| Step | Seen |
| --- | --- |
| A list with a title line, semicolons, one extra and one missing separator | Both rows rejected, with line and cause |
| A translation with an empty cell and a lost placeholder; then a title without that language | Each named by `preview` |
| A right-to-left language (each English text behind an Arabic word) | A mirrored page and letter, with the explanation and the helpline; two such voters cast. Large print was written, but not looked at |
| The opening delayed by a minute | The close moved too. A registrar without the receipt was refused its replacement letters |
| A spreadsheet with two `paper`, one `ineligible`, one `reissue` and an unknown id, signed before one of the two voted | `already_voted`, 2 `revoked`, `reissued`, `unknown_id`. The page stated each revocation, refused the old codes and took the new ones |
| An embargo imposed while polls were open | The page stated it, and the result came 2 s after its end |
| `participation export` before the close, then during the embargo | Refused, then one hash from both registrars. Six envelopes got the right statuses |
| The result | 7 yes and 4 no, as cast, on the page and from both verifiers. The certificate has 28 eligible voters, the delay and the embargo |
| A second binding election, postponed and then cancelled after one ballot | The page and the certificate give the reason, and both verifiers accept the outcome |

## What failed

- **The page did not state a delay or a postponement.** It showed only the new times, which contradict the letters. The sign-in screen and the public page now
  say so, with the original close, until polls close. The signed status has no count of changes, so the page compares its close with the manifest's.
- **`postpone submit` said to send the receipt to the replicas only.** The registrars need it for their letters, and it now says so.

## Left as it is

- Reports write a register id such as `3` as `'3`, which keeps a spreadsheet from converting it.
- A mail-merge file has no closing time, so after a postponement it gets only a warning.
