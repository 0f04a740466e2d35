# Three verdicts on certificates were wrong

**Found by** a tester (model), with `preflight`, the metrics, curl and Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A P-521 key passed, and Chromium refused it | Only a minimum size was checked | The server's curve must be P-256 or P-384 |
| No warning of an expiring intermediate | Only the server's certificate gave the expiry | It is the earliest before a trusted key |
| A renewal under a newly trusted root was refused | `SSL_CERT_FILE` was read once | It is read again after a change |

**Cost.** `preflight` fails with a P-521 certificate.

**Tests.** `CertificateValidatorTest` and `ReplicaReloadTest#trustedIssuersFollowTheirFile`.
