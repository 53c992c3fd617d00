# The controller's modules, and the layers

## Problem

`internal/controller` was one package of 43 files. `leader` had 88 methods and `Controller` 65, and every part held a pointer to the whole:
the failure detector read `node.session.heartbeat`, and the witnesses called `replica.controller.discardReplica`. A design review also named five imports or calls that crossed layers.

## Options

| option | result |
|---|---|
| Separate types in one package | Not built. Every field stays reachable, so only a convention gives ownership |
| Packages, with callbacks for the few upward calls | Chosen. The compiler checks ownership and direction |
| A narrow `Host` and `Store` interface for each package | Not built. They are immutable dependencies, so one `env.Config` costs no ownership, and saves about ten interfaces |
| Move the Raft tests into `raft`, with an exported harness | Not built: 41 test files share the harness, and most add methods to it. They use `raft.Probe`, which the linter forbids outside tests |

[docs/architecture.md](../../docs/architecture.md#controller) has the map.

| type | methods before | after |
|---|---|---|
| `leader` | 88 | 13, beside `sessions.Table` (33), `raft.Term` (18), `sessions.Node` (16), `status.describer` (12) and smaller ones |
| `Controller` | 65 | 33, beside `raft.Member` (21), `identity.Identity` (13), `recovery.Participant` (11) and smaller ones |
| `placement.planner` | 91 | 91. It is one pure function's working copy, and was only renamed |

**Cost.** The controller's product code grew from 12,162 lines to 13,336: imports, constructors, accessors and examples in comments.

**Check.** 240 simulator seeds, 20 of them with a standby, have the same trace hash before and after. It covers the time of every event and the bytes of every message.

## Layers

| fault | now |
|---|---|
| `replica` and `node` imported `placement` | They needed one constant and one shift, which are in `ring` |
| `security` imported `session` | `ErrDenied` is in `wire` |
| `backup` imported `storage` | The sizes of a key are in `footprint`, which the index uses too |
| The writer's dispatcher owned the client's link to the controller, and five other packages reached it there | `client.Core` owns it, and it listens to the session itself. That deleted the archive worker's copy of the routing. It now hears of a disconnect after the writers, so traces may differ |
| The agent calls `GetTarget` | Still on 17 lines. The handle of a view was its whole state machine, and is now a list of 12 methods. Making these public was rejected: they are for a proxy, such as acting under another credential |
| Not in the review: the controller imported `storage` and `operations/health` | `ErrUnknownPosition` is in `record`, and the second package is `protocol/availability` |

`relay` still imports `storage`, for two types in the interface of `feed`. Each rule of the linter was seen to fail, on a real or a planted import.

## What the new recovery and the upgrade rule left to delete

I expected some hundred lines. `deadcode`, `unparam` and a search for fields that are never read or never written found none. Reading found two places, 35 lines together:

- `recover` probed the members a second time to find a lost disk that answers. Its survey of the disks already shows that. The check now precedes the comparison of the copies instead of following it. Either way it is a race, and the nodes and `resume` check again.
- A leader proposed opens without their guards while the state had format version 2. That was for replicas of 0.2, which can no longer be live.

| looks needless | why it stays |
|---|---|
| The rules of format versions 2 and 3 in `writers` | A stored log of 0.2 or 0.3 must replay to the epochs that it issued. Under later rules, an adoption skips an epoch, and a full table refuses an open |
| `Entry.QueuedNodes` | A replica of 0.4 empties its maintenance queue at any entry without it |
| `LeaseRestoration`, `mayLackEntry` | Replicas of 0.4 apply them during the upgrade |
| Connected names without an epoch in `writer list` | They show which names a `recover` of 0.4 has lost |

## Known issues that stay

- **A full stop with one corrupt directory.** The two intact replicas cannot tell that from a write that only the third had. No automatic rule is safe with 2 of 3.
- **Maintenance commands after the loss of most replicas.** Queueing every node again would end the wait, but could call a second voter of a range safe to stop. A command that is still polling is no proof that none was answered, since it may be a duplicate.
- **Excluded replicas of 5.** Each wait follows from the invariant of `exclusions`. Ending one needs a further rule, not a replacement.
