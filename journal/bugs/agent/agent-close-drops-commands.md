# A connection that closed lost most of its commands

**Found by** the tester of the agent's fixes, a model.

**How it showed.** A client sent 2,000 `SET`s on a Unix socket and closed without reading. 143 to 537 were saved, although the manual says that they run. None was acknowledged.

**Cause.** The first reply that could not be sent ended the connection, and withdrew its pending writes.

**Fix.** After `EPIPE` or `ECONNRESET` the connection drops its replies and runs its remaining input, with the checks of any closed connection.

**Limit.** That lasts for `--write-timeout`, since in an outage each command can take as long, and a crashed client's lease lapses only afterwards. On TCP the client's kernel discards what it has not sent once a reply reaches the closed socket, which no agent can prevent.

**Cost.** A crashed client's lease lapses up to `--write-timeout` later, if its commands wait for the cluster.

**Test.** `TestClosedConnectionRunsItsCommands`.
