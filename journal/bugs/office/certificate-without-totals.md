# The certificate for too few ballots claimed a verified decryption

- **Found by** a tester (model), by reading.
- **Showed as** "These totals were recomputed ... and the decryption" below "No ballot was decrypted".
- **Cause.** Both outcomes shared the paragraph on verification.
- **Fix.** The outcome without totals has its own paragraph, in each language. It costs nothing.
- **Test.** `CertifiedResultTest.certifiesThatThereWereTooFewBallots`.
