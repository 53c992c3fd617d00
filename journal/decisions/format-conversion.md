# When a data directory is converted, and when `status` advises a loss

## The problem

The manual said to upgrade one node at a time. From the first release that cannot work, because wire formats 1 and 2 do not talk. The new
binary converted its directory at once, so the node could neither join nor go back. `status` reached only that node, found no leader, and
advised `recover --accept-data-loss` for a cluster that was taking writes.

## Conversion

The options were compared on paper; only the last was built.

| option | verdict |
|---|---|
| A flag or command that permits the conversion | The operator who follows the wrong procedure would pass it too |
| Run on the old format, and convert at the first message of a leader | Every write before that message, Raft's and the witnesses' included, must then stay valid for the old release, forever, with no test that notices a slip |
| Ask only the `--join` addresses | A restart needs none |
| Convert once any member answers with a compatible format | The second node of a rolling upgrade converts itself and the first |
| **Wait, before the first write, until most members answer with a compatible format and none with another** | Chosen. Waiting nodes answer each other's probes, so the documented stop of all nodes needs no further step |

A node of the previous release that still runs therefore holds up every node that is not yet converted, and the log names it.
`--skip-disk-verification` waives the majority, for a cluster that has lost most of its nodes, but never the second condition.

## Advice

The node that writes a problem knows only whom it can reach. The command then probes the nodes itself, and removes an override that can lose data unless the nodes
that it would give up are silent to the command too. A node that refuses the handshake for its version or a credential counts as running. This is done in the
command, not in the controller, so it also corrects the text of an older node.

My first design counted every node that answered the probe as running. Reading the code showed that a node with a rolled-back disk answers under its ID, which would have hidden
a recovery that was needed. It now reports its ID only while the ring lists its disk.
