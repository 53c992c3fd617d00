# One client's watches stopped every view of its relay

**Found by** the relay tester, a model.

**How it showed.** A client repeated a refused watch of 120,000 keys, or kept watching and unwatching new ones. A range then stopped for all clients of the relay, for up to 43 s.
Also, a watch of a prefix was refused for the memory of another that nobody had watched for 3 s.

**Cause.** The relay subscribed to every key before it looked at the node's limit, and kept refused and unwatched keys for 30 s. At its capacity the node ended the relay's stream, and each new stream asked for the same keys.
The relay frees a prefix in steps, and waited for that only after a preload.

**Fix.**

- A key goes to the node only while that has under 16,384 unanswered, under 256 once it refuses watches, and none once it reports that it is seven eighths full. A key that waits for that leaves with its last client.
- When a node refuses, the relay ends its unused watches, and keeps none until 30 s after the last refusal. If the node still refuses once it has answered that, the relay refuses the watches that await a load there.
- A watch that finds the relay past its own limit waits for any release in progress.

**Rejected.** Sending nothing to a node that refuses: the clients of a failed relay cannot withdraw their keys, and the node's second half is for them.

**Cost.** For those 30 s the relay preloads nothing, and a restarted client's keys are loaded again. A watch that takes a node past its limit now fails, as it does without a relay.
A node of 0.5 does not report that it is full. Prefixes are not paced, so tens of thousands of concurrent watches of prefixes can still end the stream until their client withdraws them.

**Left open.** At a cut-off site, a cached key still waits behind an uncached one, and a new client can choose the relay that lacks its keys.
For the first, the client must mark a request as a first load: a relay cannot tell one from the verification of a readable absent key, which it must not skip. For the second, a client that has had a watermark from one relay needs a barrier at the next.
[A later fix](new-client-misses-the-cache-of-its-site.md) covers the second for a client's first watch.

**Tests.** `TestWatchesThatOneClientHasEndedStopNoOtherViewOfItsRelay`, `TestWatchPastTheCapacityOfANodeStopsNoOtherViewOfItsRelay`, `TestPrefixThatNobodyWatchesRefusesNoOtherAtARelay`.

## The pacing stopped or slowed a failover

**Found by** a tester of that fix, a model.

**How it showed.** One of two relays stopped. With 49,000 keys each on nodes of 256 MiB, a third of the views never became current. With 40,000 keys and a round trip of 20 ms, they lagged by over 2 s.

**Cause.** Two accepted loads take up to 15/16 of a node, which reported itself full at 7/8. Past its limit of new watches, it got 256 keys in each round trip.

**Fix.** A node is full at 31/32, and reports its free subscriptions in each `WatchLimit`. A range may have a quarter of those unanswered, and at least 256. For a node of 0.5, its limit of new watches replaces that number.

**First attempt.** With an eighth, a nearly full node at a round trip of 50 ms still lagged by 1.3 s. A node of 0.5 still got 256 keys a round trip, and lagged by 2.3 s.

**Cost.** More than four ranges and relays that all load at once at a nearly full node can pass its capacity, and it then ends a stream.

**Tests.** `TestMirrorLoadsTheKeysOfTwoNodesInFewRounds`, `TestMirrorSizesItsWindowByMaxKeysWithoutFreeCount`.

**Left open.** A relay that paces its keys waits at a full node, although another voter has room: `TestRelayLeavesAFullNodeForAVoterWithRoom`. It does not know the other voters' room.
A blind move would restart the stream that all its clients share, again and again if no voter can hold its keys, which is the bug above.

## A node offered room that relays did not use

**Found by** the core tester, a model.

**How it showed.** One of two relays restarted, so the other had 96,000 keys at one node of 256 MiB. The first relay's node then accepted 8,000 more. When the second relay stopped, 17 of 52 views stayed stale.

**Cause.** A node offered its neighbors room up to its capacity, while relays send it no key past 31/32 of that.

**Fix.** The offered room ends at 31/32. The same run accepts 4,000 more keys, and its highest lag is 0.6 s.

**Cost.** A node refuses new watches a thirty-second of a neighbor's capacity sooner, and only while that neighbor is past its own limit of new watches.

**Test.** `TestRoomThatANodeOffersLeavesItNotFull`.

**Left open.** With three relays, a second restart before the first relay's clients have returned still overfills a source: views lagged by 32 to 39 s in that tester's runs. The manual and the manifest now wait for that return.
