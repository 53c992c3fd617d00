# A tunnel broke the links of a node of `36fdf8d`

**Found by** a model, and shown on real processes by the developer of the fix, also a model. It was a regression of [the tunnel between restarted voters](two-restarted-voters-without-link.md).

**How it showed.** Two upgraded voters restarted without their link, beside a learner of the earlier build. The nodes logged 36 refused connections in 25 s, the last with `unknown kind 132`.
A `put` still timed out after the link had been repaired.

**Cause.** `36fdf8d` has wire format 4, but not `TunnelFrame`. It closed its link to a neighbor at each such frame.

**Fix.** A holder sends an offer before its `RelayReply`, and the relay passes that on only if it is upgraded too. A node dials a tunnel only after an offer.
The offer is a `RelayReply` without a requester, which the earlier build neither forwards nor refuses. In the same run, the `put` succeeds once the link is repaired.

**Cost.** Beside a holder or a learner of that build, the two voters wait for their link.

**Test.** `TestEarlierBuildGetsNoTunnelFrame`.
