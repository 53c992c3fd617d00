# Clients prefer their own rack

## Problem

Clients ignored racks, so with three availability zones 57 to 67% of their bytes crossed one, which a cloud bills.

## Design

A voter in `Config.Rack` comes first in the [router's](router.md) order for writes, reads and streams. Faults are penalties, which outweigh the order, and a hedge
or an overdue heartbeat leaves the rack as soon as it would leave any voter.

The order alone would not hold: "clearly slower" is 1.5 times plus 1 ms, which a short queue reaches. So a voter of another rack counts as 20 ms slower wherever
it competes with a local one. A local voter is then left at about 34 ms, and the same margin makes a range return. The 20 ms were not tuned.

| option | why not |
|---|---|
| Only views prefer the rack | The values of writes alone are 30% of a client's bytes in `helmsgate-small`. Local origins do give a node exchanges with four neighbors instead of two, which is measured below |
| Never leave the rack | A slow voter would delay a third of the clients for as long as it is slow |
| Find the rack by round trips | Zones are under 1 ms apart, which is less than the noise of a busy node |
| A field in `ringkv_config` | It would change the C library's ABI, so there is `ringkv_connect_in_rack` |

## Results

The runs of [router.md](router.md#the-tail-under-faults), with `--racks 3`. The targets were under 2% of the clients' bytes across racks, and a p99 within 10%. Each of three runs:

| writes/s | bytes that cross, % | visible p99, ms | without racks | nodes' µs a write | without racks |
|---|---|---|---|---|---|
| 15,300 | 0.07, 0.09, **2.43** | 3.1, 3.3, 4.2 | 3.3, 3.3, 4.6 | 375 to 379 | 367 to 375 |
| 76,600 | 0.13, 0.74, 0.87 | **10.9, 13.6, 17.8** | 10.0, 10.2, 10.5 | 49 to 50 | 46 to 49 |

One run missed the share, and the p99 at the higher load missed by a third. Neither was traced. The likely cause of the second is the margin: a write stays with a local voter whose queue it would otherwise avoid.

## One rack in another region

Simulated, with 6 nodes, of which 2 are 80 ms away, and a client beside each node. Visible p99 in ms:

| writer, subscriber | healthy | a near voter of the range has failed |
|---|---|---|
| Near, near | 2.0 | 104 to 114; other ranges 2.0 |
| Near, far | 42, with a lag of about 160 | |
| Far, any | 86 | |

The loss of both near racks was run on processes, without the delay: `status` prints a `recover --accept-data-loss`, after which the far rack has every key that it had received.

## What failed

- At first 25% of the messages crossed regions. Under load a neighbor's answers overlap, so its typical wait was a few ms, and each pause in the writes
  looked like 80 ms of silence. Nodes reported each other about once a second. The timeout of a suspicion now includes the link's shortest round trip.
- A range returned only if a barrier at the local voter took less than the present lag, and in another region both are about one round trip. That test has the margin too.
- The loss of the client's own rack cost 288 ms, since all its sources were silent together. That led to [deleting a rule](router.md#the-feedback-loops).
