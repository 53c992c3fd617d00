# A large pipeline deadlocked its connection

**Found by** the tester of user reports, a model.

**How it showed.** A client sent 57 MiB of commands before it read a reply. Both sides blocked in a send, until the agent reset the connection after a minute.

**Cause.** A connection read at most 32 MiB ahead, although the manual gives input a quarter of `--max-bytes`.

**Fix.** While a send is blocked, only that quarter limits the input. If it is full and the send stays blocked for `--write-timeout`, the agent discards further input, so that the client can finish its send.
It runs the commands that it has, answers the next `OVERLOADED`, and closes.

**Rejected.** An error for each discarded command: it needs a second parser that starts in the middle of a command.

**Cost.** With the quarter full, a client that has unsent commands and stops reading loses its connection after 5 s, where it had a minute.

**Tests.** `TestAgentLimits/large_pipeline` and `excessive_pipeline`.

**Follow-up.** `excessive_pipeline` failed now and then on a loaded machine, with a reset. The agent closed while the client's input was still arriving, and the reset dropped the last replies.
It now half-closes, and discards input until the client closes, for at most a minute. The test is `TestAgentLimits/input_after_a_discard`.
