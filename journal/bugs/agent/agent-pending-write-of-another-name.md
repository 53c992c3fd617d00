# A timed-out write that was still pending followed a later one of another name

**Found by** the connectors' tester, a model.

**How it showed.** While two of three nodes were paused, one zone's `SET` timed out, and it closed its Unix socket. Another zone then set and deleted the key through the same agent. Afterwards 32 to 50 of 50 keys held the timed-out value.

**Cause.** The agent [ordered only the submissions](agent-closed-connection-overwrites.md). That suffices for one writer, but two names have two writers, which retry independently.

**Fix.** A write waits for the incomplete writes of its keys that closed or half-closed connections made under another name, including `RKV.SETASYNC` and acquisitions. Cancelling those would fail the commands of a half-closed client.
In the same run the second zone now gets `NOTOWNER`. If it takes the keys by force, it keeps all 100, where it lost 20 to a timed-out `RKV.ACQUIRE ... FORCE`.

**Cost.** Such a write blocks its connection for up to `--write-timeout`, and then gets `UNAVAILABLE`. The agent tracks every incomplete write, at about 100 bytes each.
On a loaded machine, its CPU time for a pipelined `SET` on 8 connections rose from 8.7 to 13.3 µs on a Unix socket, and from 10.2 to 11.5 µs on TCP (medians of 4 runs).

**Test.** `TestPendingWriteOfAnotherNameDoesNotFollowALaterOne`.
