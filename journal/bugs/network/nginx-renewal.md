# nginx never served a renewed certificate

- **Found by** a tester (model), with the supplied configuration and Certbot hook. nginx served the old certificate beyond its expiry.
- **Cause.** The hook relied on the replica's own reload.
- **Fix.** The hook reloads nginx through systemd if the configuration is installed. Only a mock of `systemctl` was run; the tester's control had shown that a reload suffices.
- **Cost.** None. A proxy's certificate still has no metric.
- **Test.** `ReplicaReloadTest#deployHookReloadsNginxIfItsConfigurationIsInstalled`.
