# Top keys, clients and the status page

## The problem

On call, nothing named a hot key or a slow reader, and the status page stayed "healthy" after its own node had died. Counting must cost
the write path next to nothing.

## Counting

The first three were compared on paper.

| option | result |
|---|---|
| A counter for each key in the index | Exact, but it grows every cell, and a report scans all keys |
| A Space-Saving or count-min sketch | A hash and a likely cache miss for every write and delivery, and a sketch for each of keys, prefixes and clients |
| Sample only while `top` runs | Free, but the spike that made the operator look is over |
| Always keep a raw random sample, and aggregate when asked | Chosen. An event that is not picked costs a decrement and a branch. One buffer answers every dimension, and the aggregation runs off the loop |

The distance between samples is geometric, since a fixed one aliases with a tick that writes its keys in order. Its mean adapts once a
second to give 256 samples, and doubles within a second when the load jumps. Each sample carries the mean at its time as its weight, so the
estimate stays unbiased, and exact at low load.

A client has a different port on each node, so it sends a random ID in its `Hello`. Backlog alone does not find a stopped reader: at 50 KB/s
its credit lasts 20 s, and the nodes queue nothing. It does stop answering the pull that nodes ask for each second, so its silence counts as lag.

## The page

Each node keeps two minutes of its own load, so the graphs are full when the page is opened. Summing the nodes' key counts and dividing by
three would show a loss of a third of some keys whenever a node is down; the nodes report each range instead, and each slot counts once.

The server renders all of the page, and a script patches the DOM from the next rendering. That keeps one template and one place that escapes
text. Replacing `innerHTML` would reset the selection and the tables' scroll positions. Moving a row ends a selection too, so the other
rows move around a selected one.

## The page during faults

The first version was right only while nothing failed.

**Reader lag** was each node's estimate from its open streams. With two voters paused, the view has no stream half of the time, so the page showed 20 ms for a view
that was 10 to 70 s behind. No node can tell such a view from one that has found another source. Each client now sends its own lag to three nodes each second.
Silence counts as lag only if all of those nodes that answer agree, since otherwise it is a node that is cut off. A reader whose connection timed out stays for five minutes.

**Saved writes** were the sum over the origins that answer now, aligned by index, so a node that failed took its share out of the past too.

| option | verdict |
|---|---|
| The page's node keeps what it has shown | Needed once all voters of a range have restarted, but on call the page is opened after the failure |
| Each node polls all others all the time | A million requests for each point at 1,000 nodes |
| **Each voter counts its ranges' saved records, and the merge takes their median** | Chosen, with the first. It costs one increment for each record, and any one voter tells the whole range |

Points are aligned by age, and a node drops a point that spans its own pause.

In Chromium, on 6 real nodes under 800 writes/s with two neighbors paused for 24 s, the page showed 700 writes/s, and from the second sample on its lag was 2 to 3 s behind the view's own.
A page opened on another node after both had restarted still showed the drop.

That run also found a fault that no test had. Once plain reads were counted, the agent's readiness reads of random keys were all of them, and so
outranked every written key by share. Reads now rank as a share of reads and writes together.
