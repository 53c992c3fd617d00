# Windows and turns starved some puts

**Found by** the tester of admission, a model, soon after [nodes began to pause clients](../../decisions/paused-clients.md). No release had these bugs. All figures are from three nodes on one shared machine.

## A put of 4 MB beside the same client's puts of 100 KB

It timed out. The client asked for room only when it had no large request at the node, and smaller values kept passing.
It now asks unless a value of the last grant is outstanding, and the route that asked uses the grant first. The put takes 0.6 s on a link of 200 Mbit/s.
Test: `TestLargeValueIsSentBesideAStreamOfSmallerOnes`.

## Silent clients

After a host with 200 paused clients stopped, another client's put of 2 MB took 18 s: each silent client held its grant for 1 s, 8 at a time.
**Open.** A fix ended all pauses of large values when a grant expired beside an empty queue, so that only live clients asked again. It was removed, because the grants of slow, live senders expire too.
With 80 senders of 1 MB on one link of 100 Mbit/s to a relay, 319 to 453 puts ended in 75 s with it, some by their timeout, and 771 without it. Why that halves the rate was not traced.
Test, expected to fail: `TestSilentClientsDelayALargeValueByNoMoreThanTwoGrantTimeouts`.

## Clients of 0.5

In an overload by 600 of them, ten upgraded clients saved nothing for 24 s. A backlog that cannot be paused earned the paused flows no grant. Now it does.
Gaps of 5 s remained. The likely cause was a hedge that a crowded node refused each time, because the client returned the grant that followed. A returned grant now still covers one request.
Tests: `TestPausedClientsGetTurnsBesideClientsThatCannotBePaused`, `TestReturnedTurnStillCoversOneHedge`.

## 1,500 clients with two blocking puts each

The mean wait was 0.75 s, but some clients saved nothing for 21 s. One to three runs of 35 s for each row:

| step | failed puts | longest gap |
|---|---|---|
| Before | 1,053 and 2,101 | 21 s |
| A client that does not fill its window gets a turn of what it has at once, plus one request | 0 and 144 | 8 and 12 s |
| The unused part of a turn is refunded, and such a client then waits among the quiet ones | 0 and 187 | 7 and 11 s |
| While 256 quiet flows are paused, a flow passes them with only 4 requests | 0, three times | 3 to 4 s |

The length of a turn was only half of the cause. A trace showed that flows with one request at a time, which were never paused, took up to 80% of a node.
Granting paused flows half or all of the passing cost, instead of a quarter, gained little, and raised the messages for each write from under 3 to 3.3 and 4.
The cost: in such an overload a quiet writer waits for a turn after every 4 requests.
Tests: `TestClientsWithFewWritesWaitInProportionToThem`, `TestClientsWithOneWriteDoNotKeepPassingPausedOnes`.

**Open.** Backlogs that fill their windows still take turns of 32 requests, so a pass over thousands of them outlasts a put's timeout.
