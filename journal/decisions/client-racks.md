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

One run missed the share, and the p99 at the higher load missed by a third. The guess was the margin, by which a write stays with a local voter whose queue it would otherwise avoid. It was wrong.
Six more alternating runs of 3 s at 76,600 writes/s also counted the views' changes of source. A cell has the visible p99 in ms, and those changes:

| steal, % | no racks | racks | bytes that cross, % | nodes in racks, clients in none |
|---|---|---|---|---|
| 5 to 21 | 21.1, 243 | 10.7, 0 | 0.24 | 20.5, 163 |
| 12 to 16 | 11.0, 17 | 9.9, 0 | 0.28 | 22.3, 247 |
| 0 to 4 | 8.6, 13 | 8.3, 0 | 0.25 | 8.1, 31 |
| 0 | 8.7, 169 | 9.7, 154 | 1.15 | 6.8, 9 |
| 0 to 1 | 7.2, 10 | 7.8, 0 | 0.35 | 7.1, 3 |
| 0 to 5 | 9.0, 8 | 8.3, 0 | 0.27 | 6.7, 6 |
| Median | 8.9 | 9.0 | 0.28 | 7.6 |

Both misses follow stalls of a node, which occur with and without racks: the runs with over 150 changes also had the higher p99 of the nodes' own saves. Without one, only hedges cross racks.
A stall of over about 25 ms sends the node's views to another rack for over a second, which is 0.9% of such a short run. On a busy machine, 113 changes came with 2.8%.
That is the rule for a fault, so nothing was changed. What racks do cost is balance: the busiest writers stay in one rack, so a node was the origin of 10,000 to 16,000 writes. Against the last column's quiet runs, that is 2 to 24% of the p99.

## One rack in another region

Simulated, with 6 nodes, of which 2 are 80 ms away, and a client beside each node. Visible p99 in ms:

| writer, subscriber | healthy | a near voter of the range has failed |
|---|---|---|
| Near, near | 2.0 | 104 to 114; other ranges 2.0 |
| Near, far | 42, with a lag of about 160 | |
| Far, any | 86 | |

On processes, with `variants/remote-rack.json` and `remote-rack-faults.json`, three runs each on 14 CPUs that other runs shared. No run had a violation or a failed write.

| writer, subscriber | visible p50 | visible p99 | save p99 |
|---|---|---|---|
| Near, near | 0.32 to 0.39 | 2.3, 7.6, 5.3 | 2.4, 7.0, 5.2 |
| Near, far | 41 to 43 | 101, 91, 92 | 2.7, 7.5, 5.0 |
| Far, near | 42 to 43 | 73, 77, 80 | 133, 137, 139 |

The tails across the link were well above the simulated ones, and 7 to 12% of the clients' bytes crossed racks. The cause is the machine's congestion control, BBR, which paces a connection
by its estimate of the bandwidth. Three more runs had it and Reno side by side, each in its own network namespace:

| | near to near p99 | near to far p99 | far to near p99 | far save p99 | bytes that cross, % |
|---|---|---|---|---|---|
| BBR | 0.5, 0.6, 2.2 | 93, 84, 101 | 75, 75, 87 | 141, 138, 158 | 8.0, 8.8, 6.4 |
| Reno | 0.6, 0.6, 2.0 | 41, 41, 43 | 50, 48, 49 | 90, 88, 91 | 0.26, 0.33, 0.55 |

ringkv leaves that setting to the system, since BBR may be the better one on a link that loses packets, which was not measured. CUBIC was not run. The faults ran with BBR:

| silent loss of | visible p99 of each second, near to near |
|---|---|
| The far rack | 0.8 to 7.8, as without a fault |
| A near rack | 141 to 177 in the first, and then 82 to 90 |
| Both near racks, for 3 s | Writes wait, and are saved about a second after their return |

The permanent loss of both near racks was run on processes, without the delay: `status` prints a `recover --accept-data-loss`, after which the far rack has every key that it had received.

## What failed

- At first 25% of the messages crossed regions. Under load a neighbor's answers overlap, so its typical wait was a few ms, and each pause in the writes
  looked like 80 ms of silence. Nodes reported each other about once a second. The timeout of a suspicion now includes the link's shortest round trip.
- A range returned only if a barrier at the local voter took less than the present lag, and in another region both are about one round trip. That test has the margin too.
- The loss of the client's own rack cost 288 ms, since all its sources were silent together. That led to [deleting a rule](router.md#the-feedback-loops).
