# Timed-out clients filled the agent's connection limit

**Found by** the tester of clients and connectors, a model, on real processes.

**How it showed.** In an outage, 500 clients timed out on `SET`, closed and reconnected. Over half of all new connections got `OVERLOADED`, so cached reads failed.

**Cause.** A closed connection kept its slot until its writes ended, for up to `--write-timeout`.

**Fix.** Connections whose client has hung up have a second limit of `--max-connections`. Past it the agent ends the oldest.

**Rejected.** Evicting them from the one limit: beside 4,095 open connections, each new one would cancel a half-closed client's write on a healthy cluster.

**Cost.** Up to twice as many sockets. The unanswered writes of an ended connection may or may not be saved.

**Test.** `TestClosedConnectionsKeepNoClientOutInAnOutage`.
