# An expired certificate went unnoticed after the outcome

- **Found by** a tester (model). With f + 1 replicas left, one certificate expired, and `status --require-ready` still passed. A mixer that still ran got a critical alert.
- **Cause.** Readiness considered only the node listener. The alert's exemption used a metric that only replicas have.
- **Fix.** After the outcome, a replica with an expired certificate is not ready. Before it, readiness also gives the margins of the count, which needs no public listener.
  Other defects do not count, because a machine may lack a private issuer that its clients trust. The alert also considers the phase.
- **Cost.** None.
- **Tests.** `FinishedBoardTest#replicaWithAnExpiredCertificateAnswersNoReceiptCheck` and `alerts.test.yml`.
