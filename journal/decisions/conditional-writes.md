# Conditional writes

## The problem

Only an owner could write a key. Two agents sold 155 of a stock of 100, and a unique name needed a writer name, which needs the controller.

## The rule

A request of the nameless writer needs no fence, and replaces only an unowned record. The client runs phase 1, the caller's function, and phase 2, so it is plain CASPaxos.
A key with a value is [read first](../bugs/writer/reservation-never-ends.md), so that a call that writes nothing takes no promise.
`Create` and the comparisons are such functions. `writer.Proposal` lends the routing, hedges and backoff of any write, and package `conditional` has all decisions.

1. **A result rests on a saved record.** A write's own, or else one that the origin knows to be saved, or that a read after a barrier returns.
2. **The suffix** lists the generation of the last write of 32 clients, and the generation from which that list is complete. A record without one is complete from after its own generation, and an absent key from its slot's floor.
3. After a write without a reply, the next phase 1 shows that the newest record descends from it, that it does not, or nothing. The call then succeeds, is repeated, or ends as unknown.
4. **An attempt that is not in the newest record can still be saved,** until a record of a later generation is. If the repeated function writes nothing, the client therefore rewrites the newest record before it answers.

Attempts of one client exclude each other, since each is built only on a record that is proven to lack the earlier ones. The author of a replaced release becomes a former owner.
The nameless writer never does, or 5,000 messages/s would retain 18 million tombstones.

## Options

| option | outcome |
|---|---|
| No suffix | A prototype left up to 1 in 300 contended calls unknown, with no fault. Repeating them counted 5 too many in 7,489 |
| List the last 256 calls | 37 unknown in 12,849: up to 411 writes passed during one call. So the list is by client |
| The origin runs both phases | A delayed `Create` would revive a deleted key |
| A hidden writer for each process | It needs the controller, and a name from a limited table |
| A header flag for the suffix | Planned, and a bit was reserved. It needs a flag in the index, the log, the feed and the relay's cache, and every copy of stored bytes must carry it |
| The suffix inside the stored bytes | Chosen. An S2 block of length 0 has no further bytes, so that form is free. The three decoding functions strip it, an acquisition keeps it, and a decoder of 0.4 fails instead of showing it. Nodes remove it for such clients |
| Rewrite the record after each refusal, as CASPaxos does | Rejected on paper: every failed comparison would change the version, and fail the others |

## Wrong guesses

- The nameless writer was to be the zero `Writer`. Voters take that for a recovery, and make other proposers yield to it. It has epoch 1 instead.
- An expiry was to count as any delete. A lone increment at its key's deadline then ended as unknown, with no fault, which the agent's test found. The tombstone's counter gives the generation of the value that it ended, and so the verdict.
- A call ID beside the client ID was unnecessary: a generation belongs to one phase 1.

## Checks

`TestEveryHistoryGetsATrueVerdict` runs the real suffix code on all 537,824 histories of five steps: writes, lost writes and deletes of two clients, recoveries, releases, expiries and purges.
A third of the simulator's seeds run a chain of updates beside owners. The measurements and planted defects are in [inbox.md](inbox.md#checks).
