# The shared renewal of a client let live writers lapse

**Found by** the lease tester, a model, before a release had [the shared renewals](../../decisions/lease-renewals.md).

| how it showed | cause | fix | test |
|---|---|---|---|
| The loss of the leader together with a relay fenced 9 of 30 live writers with leases of 1 s | The delay of a hedge grew past the interval, and each renewal reset its timer. So no hedge was sent, and the link stayed with the dead relay | The delay is at most three quarters of the interval | `TestRenewalsLeaveASilentNodeAfterALongOutage` |
| A new credential without one of a client's names made all its leases lapse | A node denies a message as a whole | After a denial, each writer renews by itself | `TestDeniedNameStopsNoRenewalOfAnother` |
| A client with hundreds of leases lost them beside other clients' large values | Its renewal had over 8 KiB, and so waited for memory behind those values | A renewal has at most 7 KiB of names | `TestRenewalOfManyNamesIsSplitIntoSmallMessages` |
| With writes queued on a relay's uplink, the pause of one node fenced 1 to 4 of 20 idle clients | Hedges and probes waited behind the writes, so the link stayed with the paused node | Each hedge comes with an empty renewal on the link, which the node refuses itself. The link moves after an interval without any reply, and that time doubles with each move. [A simpler rule](renewals-wait-behind-writes.md) has since replaced the empty renewals | `TestRenewalsLeaveASilentNodeBehindABacklog` |

**Cost.** While all nodes are paused, a leased client dials a few times: at most 8 in a minute with leases of 2 s. Without a leader, a client sends two renewals in each interval instead of one. A client with a denied name sends one more command for each of its names in that message. One with over about 250 names of 16 bytes sends several messages.
