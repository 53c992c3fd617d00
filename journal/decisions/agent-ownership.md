# Ownership through the agent

## A restart took the name back

An agent with `--writer` opened a new epoch at each start. A supervisor restarted a superseded zone's agent, the zone's Redis client
reconnected and sent its queued `SET`, and 5,000 gold became 101. Fencing had worked; the restart undid it.

| option | result |
|---|---|
| Open the writer at the first write | The queued write is the first write |
| Exit when fenced | The supervisor restarts it, and an agent that is dead when its successor starts never learns that it is fenced |
| Resume the stored epoch without a new one | The dead process's unfinished writes would not be fenced |
| **Store the epoch, and reopen with `IfEpoch`** | Chosen. The controller decides in one step |

The epoch is durable before the first command is served. An agent that is killed between the two comes back fenced, which is safe.
The first version also exited when the open timed out. The controller might still have advanced the name, so a slow controller could
fence an agent for good. It now repeats the same open until it has an answer. Storing the open's ID would close the remaining
window, but a cloned state directory could then give two processes one epoch.

An idle writer learns that it is fenced only when it writes, which `/ready` cannot wait for. The agent repeats its fence at one node each
second, and reads a random key, so that one unavailable range does not make every agent unready.

## A half-closed connection

The agent discarded the queue of a connection whose input had ended, so `nc -N` stored 0 of 1,000 writes. That was deliberate: a client
that times out closes its connection and writes again on another, and the old queue must not overtake that. On TCP the two cases look
the same until a reply is sent.

Making later writers wait for the old queue would let one client that reads no replies stop all writes for a minute. Instead the agent
finishes the queue, and refuses only a write whose key another connection has written since the input ended. The same holds for `RKV.OPEN` and its name.
