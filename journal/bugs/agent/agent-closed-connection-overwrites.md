# A write of a closed connection overwrote a later one (partly a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the connectors' tester and the tester of known issues, both models.

**How it showed.** A client's `SET key old` timed out. It closed the connection, and got `OK` for `SET key new` on another. The key then held `old`. One trigger was a pause of the agent, the other packet loss on one TCP connection.

**Cause.** The agent noticed a close only when it had read up to it, which is after the commands before it.

**Fix.** One epoll set reports `EPOLLRDHUP` for all connections, and whether the listener has a backlog. The first write after each read polls it. So the agent knows of every close that the kernel had before that write, and refuses the closed connection's later writes of those keys.
`RKV.RELEASE` and `RKV.ACQUIRE` are now submitted in that step too, where a goroutine did so later.

Over TCP the close follows the delayed command. [A second fix](agent-close-behind-backlog.md) covers that.

**Cost.** One `poll` system call for each read that contains a write.

**Open.** The close can be lost too, or a proxy can hold it. The agent then receives the same bytes at the same times as from a client that sent the command last and expects it to win, and RESP has no field that tells them apart.
No finite wait is enough. Data would make the client's kernel reveal its close with a reset, but RESP2 has no byte that may precede a reply of unknown type.

**Tests.** `TestWriteOfClosedConnectionIsRefused`, `TestRetransmittedWriteIsRefused`. `TestDelayedWriteOfClosedConnection` is expected to fail.
