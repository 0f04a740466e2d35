# New-user trial

A model that had written none of the product used it from the README and its linked pages, on a fresh clone whose path
contains a space, under `LC_ALL=C`. The question was what users meet that the tests do not.

## What was tried

One binding election with 4 replicas, 4 mixers, 2 registrars and 16 voters, on one machine. It had HTTPS from a private
issuer, encrypted keys, and names such as `Genève <mixer-1> & 東京`. The voter list had a title, a byte-order mark, a duplicate,
an empty name, a formula and a cell with two lines. Voters used a terminal, a pipe, and Chromium with both letters' links
in two tabs. There was a revote, a reissue, a postponement, and a backup of a running replica that was restored after the close.

The ballots were 9 yes, 1 no and 1 blank. The followed audit, `export result` and `./verify` on the archive, the public page
and the certificate all gave those totals, as did `audit` from the package. No mistake produced a stack trace or lost data.

## Stumbles

| Stumble | Fix |
| --- | --- |
| `vote`, `receipt` and `status` nearly always failed without any message | See below |
| In an ASCII locale, `keygen` published a garbled name, and refused non-ASCII passphrases and paths | The launcher sets a UTF-8 locale; undecodable text arguments are refused |
| After a pull, the build kept generated sources and jars whose inputs were gone | The launcher deletes compiler output first. `mvn clean` would also delete the archives that the web tests read |
| `init` succeeded without `--roll` or `--addresses`; `run` then failed, and a replica refused a second `init` | Both are required |
| The advice "pass `--expect-rejected 2`" failed, because the first run's report existed | A report replaces an earlier report, and no other file |
| Letters and certificates print the election id with spaces, which `--election-id` did not allow | Whitespace is ignored |
| A JSON file of another kind gave only "missing value for key nonce" | The error names the expected kind |
| An unknown header, an `.xlsx` file and `registrar issue` before `import` gave no remedy | The errors name it |
| `vote --language de` showed `Ja` and refused it | A choice's text is accepted unless two choices share it |
| `registrar find muller` missed Müller | The search ignores accents |
| An untrusted certificate gave only "Failed to create SSL connection" | The error adds the handshake's reason |
| `./verify` ignored `SSL_CERT_FILE` | It makes Node.js use that file |
| `--timeout` did not apply to the manifest, the first request | It does |
| Noise: Maven's escape codes, "Connection evicted" in a successful vote, the same `audit --follow` line every 5 s | Removed |
| `mixvote election` said only "Missing required subcommand" | It lists them |

## The missing error messages

Vert.x sets `System.err` to a discarding stream while it probes SLF4J. The [preloader](command-start-up.md) did that on another
thread just as picocli stored `System.err`. The tests ran these commands in process with their own writers, so none saw it.

| Option | Result |
| --- | --- |
| Give picocli a writer created before the preloader starts | `status` was still silent in the new process test |
| Initialize Vert.x's logger class before any thread starts | Chosen: nothing can observe the replacement |

`UsageTest` now starts such commands as processes, and `LaunchScriptTest` runs the launcher's functions.

## Not changed

- Commands that use the Vector API print the JVM's incubator warning. The manual explains it.
- Voter numbers start at 0.

Two more findings were fixed later. The public page's percentages included blank answers (81.8% yes) while the certificate's
excluded them (90%); both now exclude them. In a terminal, `vote` cast the ballot after the last answer; it now has a review step.
