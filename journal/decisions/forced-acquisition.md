# An origin runs both phases of a contended forced acquisition

## The problem

An acquirer rewrites the value that its phase 1 returned, so its round trip lies between the two phases, and a busy owner preempts it each time.
A [reservation](../bugs/writer/busy-owner-starves-forced-acquisition.md) held the owner back for that round trip, but for 1 s or a third of a TTL at most.
An acquirer 700 ms away never took a key whose owner renewed a TTL of 1 s.

## The rule

After its first preempted write, the acquirer reads the keys' generations and sends them in a `ForceAcquire`. The origin runs phase 1 and phase 2 as its client, through the
ordinary handlers, so fences, space checks, staging and commits need no second implementation. It takes the keys only in those generations. A delayed copy then takes nothing from a later owner.

In the simulator, with production timeouts, that acquirer now takes one key or a group of three in 2.8 s, which is four round trips. The owner's longest interval between saves stays under 400 ms.
On real processes, an owner put 240 KiB with a TTL of 1 s every 50 ms, as one key or as a commit of three, and the acquirer had a link of 4 Mbit/s. With 0.4 all four acquisitions failed after 10 s,
and delayed a write of the owner by up to 503 ms. Now each took 2.1 s, and the owner waited for at most 16 ms with one key and 153 ms with three.

## Options

| option | result |
|---|---|
| Always at the origin, as first designed | Two round trips, and the value travels once. But every `Force` would have the weaker unknown outcome below, and the common path would change for a rare case |
| The origin only changes the owner, and the client then acquires as usual | Built first, since it needs no value in the reply. It took two more round trips, and two crossed acquisitions ended with `ErrOutcomeUnknown` when the other took the keys in between |
| The condition names the owner, not the generation | A delayed copy takes the key again after the owner has taken it back: 82 of 20,000 seeds of the [model](ownership-check.md) |
| The client chooses the ballot, far above the key's, and there is no condition | It also serves an owner that changes its generation at each write. But a cancelled request could follow the caller's own later writes |
| No reservation against an owner | The origin needs one for a large value. It is also the only help for clients of 0.4, and against an owner that runs phase 1 for each write |

## What it removed, and what it costs

The reservation scanned the key's slot for the shortest TTL under its tag, because the owner's commits may renew any of those keys. That scan is gone: against the owner of a
grouped key a reservation lasts two recovery delays, 200 ms. Other keys keep 1 s or a third of their TTL.

- After `ErrOutcomeUnknown`, a `ForceAcquire` that is still in the network can take the key after later writes of the owner. It keeps them. The guarantees say so.
- An owner that starts a new generation more often than the acquirer's round trip fails the condition each time. The acquirer then needs a round trip below the reservation, as before.
- A group's acquirer of 0.4 with a round trip of over about 200 ms no longer prevails over a busy owner, until it is upgraded.
- An unanswered `Force` on the ordinary path is repeated only while the record [proves that the call has not had the key](../bugs/writer/one-force-takes-a-key-twice.md). That needs the gap below.

`import` detects a second taker by the gap of 10,000 generations, which both paths still leave for clients of 0.4. It needs another test before that gap can go.
