# A reload accepted a certificate that clients refuse

**Found by** a tester (model), with an RSA-1024 key and with a SHA-1 signature. curl refused both, and `certificate_invalid` stayed 0.

**Cause.** The check relied on the JDK, which accepts both.

**Fix.** A short key or a weak digest anywhere below the trusted root is a defect, with the limits of OpenSSL's default security level. Reloads, preflight and the metric share that check.

**Tests.** `CertificateValidatorTest.shortKeyOrWeakDigestIsADefect` and `weakDigestIsADefectOfAnIntermediateButNotOfARoot`.
