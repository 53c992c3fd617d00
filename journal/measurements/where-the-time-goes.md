# Where the time goes

## Questions for separate machines

Written before the runs. One machine with 32 vCPUs holds a tenth of Helmsgate's load, and no run of release 0.5 has had its 60 nodes or the target's 240.

1. At Helmsgate's size, which phase is furthest from the hardware's limit, what do the machines do meanwhile, and where does the load saturate? This needs 60 storage and 36 load machines. Six small machines rehearse the scripts first, and the same 96 then run a quarter of the target.
2. Do 240 nodes save a million writes a second for 10,000 clients, and what do a rack's loss and a restart of all clients cost then? An open and a relay's streams grow with the ring, so [the slices](ten-thousand-clients.md) left that open. This needs about 1,800 cores.
