# The status page was green while relays and readers had failed

**Found by** the tester of the status page, a model, on 0.5.

**How it showed.** With every relay killed, the page said that writes worked. A reader vanished with its relay, and the highest lag fell. A paused relay or reader left the headline green.
The `via` column had an ephemeral port, and an idle relay was not listed.

**Cause.** A node knew a relay only as a client, and took the end of a channel for the exit of its reader, whatever had ended it. The headline looked at nodes and ranges alone.

**Fix.**

- A relay repeats its `Hello` to every node each second, with its listen address, and says when it is stopping. One that no node has heard for 3 s is silent. Nodes of 0.5 ignore the field.
- Only another relay's heartbeat removes a failed relay, after 5 minutes, so the failure of the last one stays. A relay at the same address replaces it at once.
- A reader whose channel failed stays listed, as one whose connection timed out does. The other clients of a silent relay are omitted, since they may have left it.
- Silent relays and readers that lag by over 1 s change the headline. In an outage the ranges come first, and the hint of `--moved-from` last: no probe can tell a paused node from one that waits at an unknown address.

**Cost.** One small message a second from each relay to each node. A reader that exits while its relay is dead stays listed for 5 minutes. The simulator's relays have no listen address and send no heartbeat, since only operators read it.

**What remains.** A relay of 0.5 is not listed. After a planned stop of all relays, only their readers show. An outage still lists each problem of each node, so that the line about `recover` is not behind a disclosure.

**Tests.** `TestBrowserShowsFailedRelaysAndTheirReaders`, `TestBrowserWarnsOfALaggingReader`, `TestRelayStaysListedUntilItStopsOrHasLongBeenDisconnected`.
`TestPageInABrowser` had expected a green headline beside a lag of 4 s. Its reader now lags only in the unhealthy steps.
