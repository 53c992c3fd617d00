# A controller snapshot over 8 MiB stopped its nodes

**Found by** the assumptions tester, a model, on real processes.

**Symptom.** With 67,000 leased names and a full list of adoptions, nodes exited with `value of "controller/raft/snapshot" has 8399655 bytes`, and again after a restart.

**Cause.** The writer table budgets 52 bytes and the name for an entry. Later fields made its JSON up to four times that, and a snapshot is one metadata value of at most 8 MiB.

**Fix.** A state whose JSON would not fit is compressed. With random bits in every field, full tables and 1,000 nodes, 19.1 MB become 6.5 MB.
A smaller state is stored as before, so an upgrade can still be rolled back.

**Rejected.**

- Splitting the value: the largest state also passes the 16 MiB of a message, so a new replica could never receive it.
- A higher budget for each entry: it lowers the documented number of names, and does nothing for a table that is full already.

**Elsewhere.** The other metadata values are a ring, a node's cursors, and single Raft entries, whose lists of names the table's budget limits to 4 MiB.

**Test.** `TestSnapshotOfFullTablesFitsInOneMetadataValue`. It fills an entry by reflection, so it covers a field that is added later.
