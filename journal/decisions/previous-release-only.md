# A live cluster upgrades from the previous release only

## Problem

0.4 spoke wire formats 2 to 4. That took 68 version checks in 44 files, twin message kinds, and fallbacks whose guarantees were weaker than the documented ones.
It was under 1% of the product, but 12 of the 79 known issues needed an old build or an upgrade, among them one loss of data. Each new rule also had to be proven beside three old ones.

## Options

| option | result |
|---|---|
| Keep every wire format | Rejected: the ownership and recovery rules of 0.5 would each need three fallbacks |
| Drop the old disk formats too | Rejected: it saves about 145 lines, and strands stored data and backups |
| Speak only the previous release's wire format, and read all stored formats | Chosen. An older cluster needs one full stop, or a step through 0.4 |

## Consequences

- The checks of the controller's `FormatVersion` that decide how an entry applies stay, because a stored Raft log of 0.2 or 0.3 is replayed under its own rules.
  A leader raises such a state to format 4 without waiting for absent members, since nothing older can connect.
- The wait before a directory's conversion ([format-conversion.md](format-conversion.md)) is gone. It only protected a rolling upgrade from 0.1.
- Nodes and clients learn the format in effect from the ring. A field in the heartbeat's reply was simpler, but a node would forget it at a restart without a leader,
  and clients would need a second path. The field stays zero under format 4, so that replicas of 0.4 and 0.5 hold equal rings.
- `init` starts a cluster at the format that its nodes share, so a new cluster never passes through older rules.
