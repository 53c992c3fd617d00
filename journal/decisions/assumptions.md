# Assumptions about libraries, clocks and protocols

## Problem

The simulator replaces the clock, TCP and TLS, and runs no RESP. It also shares every misreading of the Raft library with the code.
So each assumption was read against its source. A mismatch got a test that fails without the fix, unless the table says otherwise.

## Raft

Source: `README.md` and `raft.go` of `go.etcd.io/raft/v3` 3.7.0.

| assumption | result |
|---|---|
| Entries and hard state are durable before messages leave; a conflicting suffix is dropped | Holds. The header is written last, and a crash keeps a prefix |
| The commit index need not be durable | Holds for entries. For configurations see the next row |
| A removed replica may delete its state once the leader has applied the removal | **Wrong.** A configuration takes effect where it is applied, so the others may still need that vote. The README warns only of groups of two. Fixed: see [controller.md](controller.md) |
| A configuration change is never silently replaced by an empty entry | Holds. One is proposed at a time, after `Advance` and after an entry of the leader's term |
| Reporting every snapshot as sent is safe | Holds. A follower that lost it rejects the next append, and gets another |
| `CheckQuorum` works when followers never tick | Holds only with `ForgetLeader`, which the library allows because reads use no lease |
| Reads are current without `ReadIndex` | Holds. Every answer follows a commit of its own |
| An ID is used once | Holds where it matters: an ID ends with its state |

## Clocks

Sources: `clock_gettime(2)` and the kernel's behavior as remembered, and `chrony.conf(5)` of chrony 4.3. No real suspend, VM pause or slew was run.

| assumption | result |
|---|---|
| Lag counts a suspend, `SIGSTOP` or a frozen cgroup | Holds: `CLOCK_BOOTTIME`, read again after each millisecond of running time |
| The TSC window never returns an early time | Holds. A counter that jumps either way leaves the window. A wrong hit needs a jump back into the same 20 µs |
| A stopped clock hides only the pause itself | **Wrong.** The source goes on extrapolating the client's clock, so after a VM pause of 5 s the view held a watermark 5 s ahead, and reported no lag 3 s into a partition. Fixed: a watermark is capped at its arrival. `view.TestLagGrowsAgainAfterClientClockWasStopped` |
| Clock rates differ by under 0.1% | **Wrong while chrony corrects an offset**: its default `maxslewrate` is 8.3%, and slews both kernel clocks. Fixed later: [clock.md](clock.md) |

A slew can understate lag by the corrected offset, and by at most about 80 ms in each second, which is how long a source uses one reading of the client's clock.
Two fixes were rejected by reasoning. An allowance of 10% would add up to 100 ms to every healthy lag, and to the failover delay derived from it.
Following `CLOCK_MONOTONIC_RAW` needs an offset that can fall; keeping that monotonic puts a lock, a contended write or an allocation into `View.Get`.
`maxslewrate 500` removes the error. No guest clock can see a pause for which the hypervisor stops it.

## TCP

Sources: `net/dial.go` of Go 1.26.8, and `tcp(7)` as remembered.

| assumption | result |
|---|---|
| A half-open connection ends | Holds: keepalive for idle ones and `TCP_USER_TIMEOUT` for the rest, both 10 s. Only the zero window is tested; the protocols' own timeouts are shorter |
| A dial with a short timeout reaches a host with several addresses | **Wrong.** Under 2 s, `partialDeadline` gives the first address all the time, so one dead address hid the rest; the lookup counted too. Fixed: resolve once, and try each. `TestDialPassesOverSilentAddressOfHost` covers the new code only |
| The last messages survive a close | Holds: FIN, then input is discarded until the peer's FIN |

## TLS

Sources: `crypto/tls/conn.go` of Go 1.26.8, and RFC 8446, section 5.5, as quoted by other implementations.

| assumption | result |
|---|---|
| Record protection and nonces | They are those of `crypto/tls`. `cipher.go` only gives it memory to read and write |
| A read resumes after a timeout error | Holds in the source, though no document promises it. `TestMessagesArriveInOrderUnderTLS` would notice a change |
| Keys are updated | **Wrong.** Go answers a key update and never starts one, and AES-GCM allows about 390 GB, 11 hours at 10 MB/s. Fixed: the connection ends cleanly at 256 GiB. `TestConnectionEndsAtTheLimitOfItsKey`. The agent's TLS has no such limit, since a close would end its client's writer |
| Truncation is harmless without `close_notify` | Holds. Frames have lengths, and no end of stream means success |
| `InsecureSkipVerify` skips only the host name | Holds: `VerifyConnection` checks the chain and the role, and there is no session resumption |
| Expiry ends long-lived connections; renewal needs no restart | Holds, and was tested already. No credential outlives its authority |

My first version of the key limit began the close inside a flush, which lost the next flush. The new test hung on it.

## RESP

Sources: `resp.go` of redcon 1.6.4, `match.go` of tidwall/match 1.1.1, and the same random commands sent once to a Valkey server and to the agent.

| commands | differences before | after |
|---|---|---|
| 18,000 pipelined `SET`, `GET`, `MGET`, `EXISTS`, `DEL`, `ECHO` and `PING` on binary keys, in RESP2 and RESP3 | 0 | 0 |
| 3,000 `SCAN` patterns | 416 | 0 |
| 3,000 inline commands, not counting refusals | 540 | 0 |

The glob library compared runes, so `?` took two bytes of `é` and all invalid UTF-8 was equal. It also reported no match when it reached its step limit.
A byte matcher of 20 lines replaces it. redcon read `"\x41"` as `x41` and a tab as data, so `SET` stored other bytes than Redis would; such inline commands are now refused.

## Fuzzing

The parsers of frames, RESP requests, patterns, credential files, identity URIs and the stored Raft state each ran for 25 s, which was 70,000 to 350,000 inputs. None failed.
