# Two restarted voters waited for their link

**Found by** the simulator, in one of 100,000 seeds.

**How it showed.** A range had two voters and a learner. All three restarted, and the link between the voters stayed down. The range saved no write until it was repaired.

**Causes.** Each voter must first fetch the other's writes. It could do that through a third voter, but not through a learner. And each of 3 controller replicas needed the write counters of both others, directly.

**Fix.** A learner forwards the link itself, as a tunnel. The witness, the fence of earlier processes and the restoring pull run on it unchanged, so no rule on rollbacks changes. The dialer closes it after its pull.

A controller replica of 3 that has heard both others for two election timeouts counts as up to date, and so attests for each. It has all of their write counters.
It then supports only the longest of their logs, as a restarted replica does, since a witness may have kept an entry and lost its counter.

**Failed attempts.** The tunnel alone: two voters also need the controller's confirmation of their ring.
Without a check of the responses too, the attesting replica won a campaign that it had begun earlier, and the new test lost a committed entry.

**Rejected on paper.** A pull of the learner's own keys. They may be outdated, and would revive purged ones.

**Cost.** A new kind in wire version 4, `TunnelFrame`. It goes [only to nodes that offer a tunnel](tunnel-breaks-links-of-earlier-build.md).

**Tests.** `TestTwoRestartedVotersResumeWithoutTheirLink`, `internal/replica/tunnel_test.go` and `internal/controller/relayed_attestation_test.go`.
On real processes, writes resumed after 3 s, and a voter on an older copy of its directory was detected.
