# A listing settles the open promises

## The problem

A writer's create can reach one voter only. Its successor lists its keys at the other two, and a recovery then saves the create: the name owns a key that its `Scan` or `Adopt` omitted.
[Two mechanisms](../bugs/replication/create-appears-after-scan.md) narrowed that in 0.4. The client waited up to 8 s for the third voter, and the voters marked late creates in memory, to discard them.
The create still appeared if a second voter failed, if it was part of a commit or followed a tombstone, or if a mark was lost. Once the history check also followed writes of unknown outcome, 1 of 3,000 ordinary seeds showed it.

## The rule

A promise is **open** until the voter has a saved record in its generation or a later one. A voter answers the first page of a listing only once every promise that was open after the fence is settled.
If no record comes, a recovery rewrites the newest one, or saves a tombstone.

*Why it holds.* The predecessor's record follows a promise at two voters, one of which is in the listing's quorum. That voter promised before its fence, or it would have refused.
It lists only after it has a saved record of that generation, which is then the predecessor's and is listed, or of a later one, which supersedes the create for ever.
This covers an acquisition and a commit's member too, needs no message, and works with one voter down.

Two further rules keep the promise where a listing finds it:

- **An open promise is never purged.** Voters purge at different times. After B and C had purged, A could still accept the record, and nothing would show that at B or C. So a promise is settled after 30 to 60 s, and its tombstone is purged.
- **A pull stores an open promise even below the slot's floor,** as the floor plus 1. The design lacked this. The floor makes the voter refuse the record, which is enough for Paxos, but a new voter that copies from it would list without having seen the promise.

## Options

| option | why not |
|---|---|
| A durable mark at the listing's quorum, which refuses the fenced epoch's pending creates | A format change, and the mark must follow each change of voters |
| Settle only when a listing asks | A voter that pulls a pending create inherits its own, higher floor as the promise. Such promises stay on keys that are written once, and a first listing would have to rewrite them all |
| Wait only for the keys under the listing's prefix | Each listing needs its own list of promises. One round for each range bounds the memory when 400 zones restart |
| Skip keys that the listing has already | A voter that is behind lists the key by an old record. The successor's phase 1 then finds it absent, and the create still follows |
| Settle after 10 s, as the purge did | A 4 MiB value on a link of 3 Mbit/s needs longer between its phases, and would be preempted each time |

## Cost

In a healthy cluster a listing waits for the first writes that are under way, about one tick of 5 ms. With an abandoned promise it waits 3 recovery delays, 300 ms, or up to 600 ms at a range's last voter. These follow from the constants.
The index keeps a set of the open promises, which a steady write does not touch. If a disk is too full to rewrite such a key, listings of its range fail with `ErrUnavailable` until it has space.

The [randomized model](ownership-check.md) had 61 late creates in 20,000 seeds without the wait, and none in 300,000 with it.
