# 10,000 clients, and 1,000 nodes

The target has 240 nodes, 10,000 clients and a million writes a second. A node's cost depends on its writes and on the number of clients, and a client's or relay's on its traffic and on the number of nodes. So two slices stand for it.

## Questions for separate machines

Written before the first such run.

1. **Does a node keep its p99 and its CPU at 4,200 writes/s with 10,000 clients,** a key that all of them watch, a mass restart and the loss of a rack, with and without relays? Where does it saturate?
   One machine with 32 vCPUs has left this open. On 14 of its CPUs, 10,000 clients of only 3 nodes took 112 s to start, and never reached their load: the clients alone needed more than their 8 CPUs.
   With 2,000 clients, the loss of a rack ended in a collapse of 10 s, but nodes and clients were short of CPU together, so that run cannot say whose fault it was.
   The smallest cluster with the target's connections and fan-out for a node is 12 storage machines in 3 racks, and about 160 cores for clients and relays.
2. **Do a relay and a client keep their cost with 1,000 nodes?** One machine comes first.

The first cluster never reached the load ([many-clients.md](../decisions/many-clients.md)), so question 1 stayed open for a second one, with the fixes. The simulator cannot answer it: its CPU serves neighbors and clients in one queue, and the real loop does not.
The second showed three more loops, which one machine cannot confirm as fixed, so a third cluster repeats it, with the relays on machines of their own.
That one also takes question 2. On one machine, 240 nodes and their load filled 14 CPUs, and 1,000 would need about 30 for the nodes alone.
A fourth, smaller one confirms the fix that question 2 led to.
