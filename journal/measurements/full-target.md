# The full target

## Questions for separate machines

Written before the runs. One machine with 32 vCPUs holds about a sixteenth of `million-writes.json`.

1. Where do a node, a relay and a client spend their time at the target's load for each, on machines that lose time to their hosts? 15 nodes on 5 machines and 12 load machines answer that, and rehearse the scripts.
2. Do the fixes of the collapses remove the healthy p99 of seconds at a quarter of the target, and shorten a rack's loss and the clients' restart? The old and the new build must run on the same machines, whose speeds differ.
3. Do 240 nodes load the keys, and save a million writes a second for 10,000 clients with 100,000 leased names? Both earlier attempts [collapsed](where-the-time-goes.md#the-target-240-nodes-and-10000-clients), and nothing smaller did.

Each run stops after 7 minutes, or once a load process has failed.
