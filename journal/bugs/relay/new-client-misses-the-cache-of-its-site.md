# A restarted client of a cut-off site chose the relay that lacked its keys

**Found by** the relay tester, a model.

**How it showed.** A site with two relays was cut off, and its 20 clients restarted. About half of their watches timed out, although the other relay had the keys.

**Cause.** A client chooses its relay at random, and left one that was cut off only for one that was not. A change would not have helped either: the first relay's heartbeat
counted as data that the client had seen, so the next relay needed a barrier.

**Fix.**

- A range without a watermark ignores a relay's update that has no record and has started no request. The view is then as it would be if that update had not arrived, so no rule of barriers or lags changes.
- A client that has neither read nor written, and watches something, leaves a cut-off relay for the next that answers: after 1 s, then 2 s, then every 4 s.

**Cost.** Such a watch takes 1 s more with two relays, and up to 3 s with three. If the nodes return during that search, each relay that the client has tried may load its keys once.

**Left open.**

- A client that has loaded anything stays, even if another relay has its other keys. That relay's cache may be older than what the client has seen, and only a barrier could tell. `TestClientOfACutOffSiteLoadsKeysFromBothRelays`.
- A cached key still waits behind an uncached one of its range. The client accepts a first load only once its request has started, and requests start in order. A relay that started one without a key would have to leave that key
  out of the subscriptions, and the client takes a whole slot that lacks a subscribed key as proof of its absence. That needs a change of the protocol, which was not tried. `TestCutOffRelayServesACachedKeyAfterARequestForAnother`.

**Tests.** `TestNewClientsOfACutOffSiteFindTheRelayThatHasTheirKeys`, which also checks the lag when the relay with the keys was cut off first, and `TestClientThatHasReadStaysAtItsCutOffRelay`.
