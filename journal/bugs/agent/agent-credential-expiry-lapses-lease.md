# The expiry of a renewed credential ended a live zone's lease

**Found by** the connectors' tester, a model.

**How it showed.** A zone renewed its credential in time. The agent closed its connection when the old certificate expired, and reported its lease of 30 s as lapsed at once. A standby adopted the zone before it had reconnected.

**Cause.** The agent took its own close for a crash of the client. Only the close at the [TLS usage limit](agent-tls-key-limit.md) was exempt.

**Fix.** After either close, the lease lasts one more period. In the same run the zone stays alive, and opens its name again.

**Cost.** A zone that has not renewed its credential is adopted one lease later. It can send nothing meanwhile.

**Test.** `TestSecuredAgent/credential_expiry`.
