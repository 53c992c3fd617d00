# A send and an adoption went past the limits of a relay, or of an open connection

**Found by** the relay tester, a model, on 0.5.

**How it showed.** A client with `writer.pem` used a relay with narrower prefixes. Its commit with a `Send` was saved, and the message never left the outbox. Its `Adopt` fenced the target and yielded no key.
The send was also stranded without a relay, if the client's file had been widened after it connected.

**Cause.** Both calls take a first step that cannot be undone, so the client checks the later steps in advance. It checked them against its credential file.
What is enforced is the certificate that each connection was opened with, and the relay's.

**Fix.** The check now reflects what is enforced.

- It includes the certificate of each connected relay, which the client has from TLS. That needs no change of the protocol, and works with relays of 0.5.
- A process [ends its connections](../security/connection-outlives-its-authority.md) within a second of a change of its own names or prefixes, so they carry what the file says. A relay also ends those of its clients, which then see its new certificate.

| option | why not |
|---|---|
| The commit names the inbox keys, and each hop checks them | It covers only the relay that forwards the commit, and the message may be delivered through the standby. A relay of 0.5 drops the field |
| Check only the relay in use | The same |

**Cost.** A send or an adoption that only the standby relay would deny is denied. `Scan` is not: it takes no such step.

**What remains.** Limits that narrow after the commit, a narrower relay that the client was not connected to, or an adopter whose credential lacks the inbox, can still hold an entry up.
The outbox repeats it, `Close` reports it, and an open of the name with a wider credential delivers it.

**Tests.** `TestLimitsOfRelaysAndConnections`, `TestOnlyAChangeOfLimitsEndsTheConnectionOfARenewedCredential`.
