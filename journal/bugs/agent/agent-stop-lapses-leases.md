# A clean stop of the agent ended the leases of live zones

**Found by** the agent's developer, a model, after the same bug at a [credential's expiry](agent-credential-expiry-lapses-lease.md).

**How it showed.** One second after `SIGTERM` to their agent, two live zones with leases of 5 s were `lapsed`, which tells a standby to adopt them. After `SIGKILL` they were still `alive`.

**Cause.** The agent took its own close of each connection for a crash of the client. The manual's words allowed that, but the lease exists to detect a crashed zone server.

**Fix.** A stopping agent renews each such lease once, and reports no close. In the same run both zones stay alive. One opens its name on the restarted agent, and the other lapses after its lease.

**Cost.** A zone that dies together with a clean stop of its agent is adopted one lease later. The stop does not wait for the lease.

**Test.** `TestLeaseOutlivesACleanStopOfTheAgent`.
