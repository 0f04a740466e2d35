# An invalid browser locale stopped the page

- **Found by** a tester (model), with the locale `en-US@posix`.
- **Cause.** The tag went to `toLocaleString` unchecked.
- **Fix.** Only a valid tag selects the region. It costs nothing.
- **Test.** `web/test/text.test.ts`.

The same tester saw a replaced receipt say that a later ballot "counts instead" after `too_few_ballots`. It now says only that the later ballot has replaced it.
