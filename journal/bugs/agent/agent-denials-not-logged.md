# The agent's denials were not logged

**Found by** the guards' tester, a model.

**How it showed.** A write that the agent denied, a connection that it refused and an HTTP request without a certificate left no line at the default level.

**Cause.** Only the cluster port had such a warning.

**Fix.** All share `security.DenialLog`, which logs at most once a second, with a running count. It also covers a wrong password and the agent's connection limit.

**Tests.** `TestSecuredAgent`, `TestHTTPRequiresACredentialOutsidePublicPaths`.
