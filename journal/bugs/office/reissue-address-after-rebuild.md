# An earlier `--address-line` overrode a rebuild's address

- **Found by:** a tester (model), as a lead; reproduced with the commands of release 0.2.0.
- **Symptom:** a letter went to `5 Temporary Road`. The directory was rebuilt from a list with a new address, and `reissues/` was
  copied into it. The next letter went to `5 Temporary Road` again, with exit status 0.
- **Cause:** the history did not record which address of the register it replaced, so it replaced every later one.
- **Fix:** each letter records the register's address. If that changes to a third address, `reissue letter` and `registrar letters`
  print both and stop, until `--address-line` gives the current one.
- **Rejected:** preferring the rebuild. A list has no dates, and an export that only respells the former address would send the code there.
- **Cost:** `reissues/NUMBER.json` has version 2, which release 0.2.0 does not read. A respelled address needs the confirmation too.
  Version 1 recorded no address of the register, so it keeps its address, and changes are detected from the next `reissue letter` on.
- **Test:** `ReissueAddressTest.conflictingRebuildStopsLettersUntilAnAddressIsGiven`.
