# A client received and sent messages beyond its prefixes (partly open)

**Found by** the relay tester, a model.

**How it showed.** A client that was limited to `chat/` took a player's message with `RKV.RECEIVE`. Another wrote an outbox entry with `SET`, which the agent delivered to an inbox that the client could not write.

**Cause.** `RKV.RECEIVE` checked no key. The outbox delivers with the agent's credential, and its keys were checked like any other.

**Fix.** `RKV.RECEIVE` returns only the addresses that the client may acknowledge. A command may name a key under `outbox/ringkv/` only if the client covers all of `inbox/`.

**What remains.** A credential that reaches the nodes directly can still write an entry, and a writer with a wider credential that opens or adopts its name delivers it. Refusing at delivery would strand the entries that an operator delivers, so the nodes must check the address when the entry is written. That was not built.

**Test.** `TestCommandsWithoutAWriterAreLimitedByTheClientsCredential`. `TestOutboxEntryOfANarrowCredentialStaysWithinItsPrefixes` is expected to fail.
