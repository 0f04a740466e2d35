# `vote | tee` showed the codes and cast without a review

**Found by** a tester (model), on a pseudo-terminal.

**Cause.** The JDK has a console only if standard input and output are both terminals, so the voter was taken for a script. Passphrases and
`sign` refuse to run without that console, so they had no such leak.

**Fix.** `RedirectedTerminal` detects the terminal and turns off its echo with `stty`.

**Cost.** `vote` without a console starts one `stty` process.

**Test.** `LineInputTest`.
