# The page's size

**Problem.** The page was 82 KB of the 101 KB that a voter receives. The goal is 45 KB.

**Method.** Each row adds its change to the row above, by stubbing modules in an esbuild run. Sizes are of the script and the style sheet, in bytes,
with Node's Brotli at level 11.

| Variant | gzip | Brotli |
| --- | --- | --- |
| P-256 without the library's ECDSA and DER (saves 3,400) | 81,076 | 71,332 |
| English only | 68,109 | 59,771 |
| Without the public page and its texts | 60,688 | 53,664 |
| Without the receipt check, the test ballot and the set-up screen | 59,105 | 52,202 |
| Terser after esbuild | 56,857 | 50,089 |
| Without the libraries' error messages | 55,015 | 48,575 |
| All camel-case properties renamed. This breaks the DOM's, so it is only a bound | 52,745 | 46,615 |
| Without the QR encoder, which every receipt needs | 48,989 | 43,725 |

**Wrong guess.** Loading the other languages and the public page on demand was expected to reach 45 KB. It reaches 54 KB, or about 52 with Terser, and a German
voter would load about 5 KB more. No variant that can show a receipt reaches the goal.

**First decision.** The page stayed one file of 70 KB, because after a split the published hash would no longer cover a file that works alone.

## The split

That objection has an answer: the published file stays complete, with each part in an element of its own. A host derives the core by removing those elements, and
the core's content security policy has the hash of every part. So there is still one file to pin, package and hash.

Brotli bytes, each row with those above. The first four have the script and the style sheet only, and the others the whole HTML.

| Change | Bytes |
| --- | --- |
| Rollup; languages, checks and the public count in parts, with the texts that only they use | 51,712 |
| `h()` in place of the JSX runtime | 51,498 |
| No error messages, which the page never shows: the libraries' save 2,029, and the page's 706 | 48,763 |
| The QR encoder in a part | 45,755 |
| The HTML, the loader and the hashes; receipt files and the checks' texts in their part | 46,399 |
| The page's own camel-case properties renamed; the public count's styles in its part; one copy of the icon | 44,795 |
| Formats that only the public count uses in its part | 44,746 |

**Costs.** A receipt's QR code now needs a tap, or every voter would load the encoder anyway. A German or French voter loads 50 KB, in one more request:
without any texts the core is only 3.7 KB smaller, so every voter would then pay that request. The receipt check and the public count need the page's host once more.

**Rejected.** Renaming the libraries' properties saves 0.4 KB more, but they read options by string, and in a trial build those no longer matched.
`@noble/ed25519` compresses to 3.4 KB, no less than the code that it would replace. Brotli's mode and window change nothing.
