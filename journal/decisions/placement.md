# Placement

## Problem

Each node serves one contiguous arc, and arcs cover the ring three times. The replicas of a slot must be in different
racks, shares must stay within 15% of the mean, and a join or leave should copy about one node's share (100 GB at
Helmsgate). Contiguity makes this hard: the four neighbors of a leaving node would each grow by 25%, so the gap has to be
passed on, and each step costs a copy.

## Options

**Arcs laid end to end, three times around the ring.** Racks are simple: a rack's arcs never overlap if together they are at
most one turn. But only the two nodes beside a gap can take it, and each passes most of it on. I estimated 2.2 shares for a
leave, and measured 2.0.

**One interleaved sequence**: node *i* serves from boundary *i* to boundary *i*+3. A leave shifts which nodes follow each other,
so six nodes share the gap directly. Any three consecutive nodes must be in different racks, which is impossible once a rack
has over a third of the nodes. With exactly three racks, that happens at the first leave.

The planner uses the sequence where it can, and three lanes, each of whole racks, where it cannot. One solver serves both.

| nodes | racks | layout | leave | join | worst change |
|---|---|---|---|---|---|
| 6 | none | sequence | 0.84 | 0.87 | 0.96 |
| 60 | none | sequence | 1.06 | 0.85 | 1.36 |
| 60 | 6 | sequence | 1.04 | 0.85 | 1.49 |
| 60 | 4 | sequence | 1.19 | 0.86 | 2.06 |
| 60 | 3 | lanes | 2.00 | 1.09 | 3.71 |
| 1,000 | none, or 10 | sequence | 1.10 | 0.85 | 1.11 |

The figures are slots copied, in mean shares, over alternating random leaves and joins (200 changes at 60 nodes, 20 at 1,000):
`go test ./internal/ring -run CopiesAbout -v`. Losing a whole rack of 100 nodes out of 1,000 copies 90 shares.
**Use four racks or more: three double the cost of a leave.**

## The solver

For a fixed order, the cost is a sum of convex functions of single boundaries and of differences between them. Such a sum is at
its minimum once no subset of boundaries gains from a shift by one slot. The best subset comes from a dynamic program around the ring
with 8 states, and the step halves from one mean share down to 1. The design's model used a min-cost circulation, which allows
only piecewise linear costs. The dynamic program also takes a small quadratic term, so among plans that copy equally little it picks
the most even. A plan takes 2.4 ms at 60 nodes and 30 ms at 1,000 (`-bench PlanLeave`), so the leader runs it off its loop.

The planner keeps no state: it reads the arcs from the ranges' targets. Only a replaced node's arc is remembered, and losing a slot of
it costs four times a copy, so that the node gets it back when it returns.

## What failed

The first rack order dealt the nodes into groups of three, which is provably valid: `ACE ACE ... BDF BDF`. It has no slack.
Any leave broke it, no move of a nearby node repaired it, and the planner fell back to a new order. A leave then copied **11 shares
at 60 nodes and 258 at 1,000**. Two changes, measured only together, gave the table above: the first order spaces each rack evenly
(`ABCDEF ABCDEF`), and a repair may also pull a distant node in. Dealing remains as the last resort.

## Voter changes

`decidePlacement` is a pure function from the placement and the nodes' reports to the next step. Its property test gives model nodes
sets of saved writes, copies only the least that the protocol guarantees, and injects stops, wipes, full disks, joins and leaves.
After every step, each node or pair that the protocol would trust must hold every saved write.

- A removal whose drain lasts over 3 s, with all three nodes alive, returns to three voters. The two may be cut off from each other.
- Ranges that lack a voter get their copies first, and planned moves do not count against that limit.
- The disk check compares all the data that a node would hold with its capacity. Comparing new data with free space would
  refuse a returning node the arc that is already on its disk.

## Limits

- Shares count slots, not bytes or load. A `{tag}` with much data is not balanced.
- Racks come before balance. With three racks of unequal size, each still holds one whole copy.
- A rack that grows past a third of the nodes switches the layout to lanes, which can move many shares. I did not measure that.
