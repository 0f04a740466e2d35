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

**Decision.** The page stays one file, with Brotli, Terser and no ECDSA: 70 KB. A split would save an English voter 18 KB more, but the
published hash would no longer cover a file that works alone, which is a voter's only defence against the host.

**What would reach the goal.** The split together with the browser's own Ed25519 (3 KB), which the oldest target browsers lack, and less code in the screens.
