# `reissue sign` showed another address than the letter's

- **Found by:** a tester (model).
- **Symptom:** after a letter with `--address-line "5 Temporary Road"`, signing the next reissue showed the register's address,
  but its letter went to `5 Temporary Road`. `registrar find` showed the register's address too.
- **Cause:** only `LetterWriter` applied the stored address.
- **Fix:** `ReissueHistory.applyAddress` does so for letters, `sign` and `find`. No attempt failed.
- **Cost:** `find`, also with `--json`, no longer gives the register's address for such a voter.
- **Test:** `ReissueAddressTest.signShowsTheAddressOfTheNextLetter` and `findShowsTheAddressOfTheNextLetter`.
