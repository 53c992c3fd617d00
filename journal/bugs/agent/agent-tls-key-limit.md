# The agent used one TLS key past its limit

**Found by** the tester of known issues, a model.

**How it showed.** One connection carried 389 GB under one AES-GCM key, which passes the margin of RFC 8446, section 5.5.

**Cause.** `crypto/tls` never starts a key update. Nodes close a connection instead, but the agent did not, since a close ends the writer of `RKV.OPEN`.

**Fix.** The agent closes between two commands once both directions total 256 GiB. It renews a lease of `RKV.OPEN` for one more period, so a client that reconnects is not reported as lapsed.

**Cost.** Such a client reconnects once for each 256 GiB.

**Test.** `TestSecuredAgent/key_usage`.
