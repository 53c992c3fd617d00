# A client received and sent messages beyond its prefixes

**Found by** the relay tester, a model.

**How it showed.** A client that was limited to `chat/` took a player's message with `RKV.RECEIVE`. Another wrote an outbox entry with `SET`, which the agent delivered to an inbox that the client could not write.

**Cause.** `RKV.RECEIVE` checked no key. The outbox delivers with the agent's credential, and its keys were checked like any other.

**Fix.** `RKV.RECEIVE` returns only the addresses that the client may acknowledge. A command may name a key under `outbox/ringkv/` only if the client covers all of `inbox/`.

A credential that reached the nodes directly could still write an entry, which a wider writer delivered after it had opened or adopted the name. Refusing at delivery would strand the entries that an operator delivers. So a node reads the address in an entry, and denies the write unless the credential covers that inbox. It reads nothing for a credential that covers all of `inbox/`. Entries that were written before the upgrade are not checked.

**Test.** `TestCommandsWithoutAWriterAreLimitedByTheClientsCredential`, `TestOutboxEntryOfANarrowCredentialStaysWithinItsPrefixes`.
