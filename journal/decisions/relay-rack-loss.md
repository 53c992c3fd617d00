# A client whose relays are lost with their rack

## The problem

With [10,000 clients](../measurements/ten-thousand-clients.md), the silent loss of a rack cost a visible p99 of 5.7 s at half the load, while the median recovered in 2 s.
That run's results were not kept, so I looked for the same shape at a small size. **I found and fixed a fault with that shape, but have not shown that it caused that figure.**

## The trace

The benchmark's loss of a rack spared the relays, and no test lost more than two. On processes: `peak-rack-loss.json --racks 3 --data-share 0.003 --load-factor 0.1`, with 12 nodes, 40 clients and 1,700 writes/s.
The machine had a load average of 50 to 86 on 32 CPUs, so only the seconds mean much. No run had a violation or a failed write.

| lost, before the fix | worst second's visible p99, ms |
|---|---|
| 4 nodes, and none of 6 relays | 40 |
| 4 nodes, and 2 of 6 relays | 389 |
| The same with TLS, 300 clients and a scaled `ten-thousand-clients.json` | 664, with a p99 of 319 outside the fault |
| 4 nodes, and 6 of 18 relays | **12,517**, with a median of 12. The outage lasted 12 s |

So at this size, the relays' connections to silent nodes, their lost sources and the failure hints cost nothing worth tracing. The time went into the client's choice of a relay:

1. A client's relay and its standby are both in its rack, so both are lost.
2. It dials the next two addresses. If they are silent too, it has its limit of four links, and dials nothing until one ends after 5 s.
3. The free link goes to the first address in its order whose backoff has ended. That is one of the silent ones again, so a client can stay without a relay for the whole outage.

Such a client neither reads nor writes, so its keys are late at every other client too.

## Options

| option | verdict |
|---|---|
| Unanswered dials do not count towards the limit | Not built. A client that is itself cut off would collect about 50 dials, and start as many TLS handshakes when its network returns |
| Always keep a standby in another rack | Not built. It would save about 100 ms, for a third connection and its probes at every client |
| End a stalled dial, and dial the address that has failed least recently | Fixed the failover. But a client that started during the outage took 7.1 s, because each link that its search closed went to a silent address |
| **The last link always goes to that address, while no relay answers** | Chosen: `rotateLastLink`. That start takes 1.2 s, and took over 10 s without any fix |

A dial is stalled if no byte has arrived in 200 ms. That time doubles with each failure of the address, so a distant relay is still reached. A slow handshake is never ended.

## Results

Simulated: the time until the last of 90 clients of the lost rack sees a write. Only relays were lost, and the fix was the third option.

| relays, a third of them lost | before, ms | clients that waited 5 s or more | after, ms |
|---|---|---|---|
| 6 | 192 | 0 | 192 |
| 12 | 5,062 | 24 | 302 |
| 30 | over 30,000 | 28 | 473 |
| 90 | not run | | 963 |

On processes with 18 relays, alternating, with seeds 1 to 3: the worst second's p99 was 12,452, 12,190 and 5,014 ms before, and **1,778**, 414 and 297 ms after.
In the first of those the machine was overloaded, with a median of 272 ms. I did not trace it further. Those builds had an experimental choice of standby, which was then reverted. Without it, on a quieter machine, seeds 1 and 4 had 281 and 350 ms.

## Open

- **The fault needs four silent relays in a client's list.** In the large run, each machine had 6 relays for its clients. If those were 2 of each rack, and a client listed only them, this fault cannot have occurred there, and that layout did not reproduce the delay here.
  The next suspect is load: a third of the clients move at once to relays that lack their keys, while 8 nodes do the work of 12. A busy relay also raises its clients' timeout to between 1 and 4 s. Repeat that run, and keep each client's relay changes and each relay's `held_requests`.
- During the outage, dials of silent addresses could hold a client's other three links, so that it had no standby. **Fixed:** the last link now rotates until two relays answer, and a dial that has not been answered closes no other link.
  `TestAClientHasAStandbyRelayWhileItsRackIsSilent` failed before, 3 s and 5.5 s into the outage. The two changes were not tested apart.
- The search tries about 10 addresses a second, so its worst case grows with the relays of one rack.
