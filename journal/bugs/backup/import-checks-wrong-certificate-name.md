# `import --from rediss://` expected one host name of every server

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** The import of a cluster whose servers each have their own certificate failed before its first key.

**Cause.** go-redis takes `ServerName` from the URL, and each shard got that configuration. So did the primary of a replica.

**Fix.** After a name mismatch the import connects again and verifies the server's own host, which the verified first server has named. Verifying only that host would have broken a shared certificate.

**Cost.** A second handshake for such a server.

**Tests.** `TestRedisCertificateNamesTheHostOfTheURLOrOfItsServer`.
