# The certificate omitted embargo extensions

- **Found by:** a tester (model), as a lead; reproduced by exporting the archive of a cluster with one extension.
- **Symptom:** `result.json` and the audit listed the extension. The certificate, documented as "the same for printing", did not.
- **Cause:** `ConductSection` did not read `embargoExtensions`.
- **Fix:** it lists each extension, in all three languages. No attempt failed.
- **Cost:** none; `result.json` is unchanged.
- **Test:** `CertifiedResultTest.statesEmbargoExtensionsInEveryLanguage`.
