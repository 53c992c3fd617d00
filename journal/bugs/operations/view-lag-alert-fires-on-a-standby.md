# `RingkvViewLag` fired for the clients of a healthy standby

**Found by** the reviewer of the manual's caveats, a model, by reading.

**Cause.** A standby's views include its lag, which is normally over 1 s. The manual told operators to exclude those clients by hand, and that exclusion would hide real lag after a promotion.

**Fix.** A client exports `ringkv_client_reads_standby`, and the alert allows such a client the minute of `RingkvStandbyIsBehind`.

**Test.** A case of `TestAlertsOfOneClusterIgnoreAnother` covers the rule. No test reads the gauge from a standby's client.
