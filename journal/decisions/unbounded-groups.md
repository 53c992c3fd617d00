# Commits for a view of any speed

## The problem

A stream read all waiting keys of a slot at one instant, and sent them in one message. Three known issues followed:

| issue | limit |
|---|---|
| [Too many keys](../bugs/view/slow-view-overflows-every-reconcile.md) | The stream ended at 65,792 waiting keys of commits, and so did each next one before it had reconciled |
| [Too many bytes](../bugs/view/oversized-tag-freezes-view.md) | It ended at 12 MiB in one slot |
| [A first load](../bugs/view/comparison-blocks-first-loads.md) | A key with a tag could follow a commit whose other keys were not compared yet, so it waited for the whole comparison |

## The rule

A consistent state of a slot is the unit of delivery, whatever its size, and a source may always send it instead of the changes.

- **Whole slots.** Past the limit, a stream marks the slot instead of naming the key. At its turn it lists the slot's watched keys with a tag, in slices. The view takes an omitted key as absent.
  Such an update depends on nothing earlier, so the view publishes it even while it reconciles. `LoadSlots` asks for one, which closes the third issue.
- **Parts.** Past 12 MiB, the stream reads only the headers at one instant. The store keeps their segments from reuse, and the values follow as the credit allows.
  The view keeps the parts apart from its stage until the last one. So every other rule of the view sees one late update, as after a slow disk read.

Loads wait from the start of a listing, or of the parts, until the end. Otherwise a request could start in between, and its keys would be omitted, or be read before its barrier.
The first design put the parts into the stage and blocked its publication. On paper that let a refresh complete while its record was still staged, and froze the watermark beside large values.

An omitted key is absent only if the source had its subscription. A new stream has all of them once the last request of its first phase has started. Before that, the view only withdraws the key's confirmation, so the reconcile verifies it.

## Bounds

| resource | bound |
|---|---|
| Named keys of a stream | `MaxChangedKeys`, plus the watched keys of the one slot that is being listed |
| Headers of all streams' parts, and values in a relay | `MaxPinnedBytes`, plus one update. Further streams take turns, and one that takes no part for a minute ends |
| Disk | The store releases overwritten values when under 8 segments are free. The stream then ends |
| View | Parts count toward `MaxBytes`, and its eviction |
| One step of a node's loop | A listing has slices of 4,096 keys. Reading the headers takes one step, about 0.1 µs to 1 µs for each watched key that waits in the slot (estimated). A relay also lists a slot in one step |

Some state for each key is unavoidable: a node serves only a key's newest version, and must remember which one belongs to the instant.

## Options

| option | why not |
|---|---|
| The node's budget of unsent changes in place of the stream's limit | Only moves the limit |
| Drop the puts, and keep naming the deletes | Needs no "omitted is absent", but messages create and delete a key in each commit |
| Keep the values of the parts in memory | 100 slow clients of one 16 MB tag take 1.6 GB. A relay does so, since it has no disk, under the same budget |
| The store's `Snapshot` | It copies the header of every key that changes on the node, and shares the memory of exports |
| A bitmap of slots | A group without keys is the same mark, and keeps the slot's turn and watermark |
| Compare only the new key's slot by versions | No request lists a prefix in one slot, and it takes a second round trip |

## Costs

- A whole slot resends its unchanged watched keys too. Only a stream past its limit does that. Early slots are limited to 1/64 of the range's watched keys, or 256, and a larger one waits for the comparison as before.
- A first load in a range waits while that range sends parts.
- A client of 0.4 gets neither: its stream still ends at the old limits. It would publish a part, and keep an omitted key.

## Checks

`TestCommitsStayWholeInPartsAndWholeSlots` moves tokens between keys that are deleted, purged and created again, under faults and tiny limits, and checks the view after each message.
Of 11 planted defects in these rules, it and the simulator's seeds caught few: 2 of the first 8, and 1,500 seeds missed a view that keeps omitted keys. They need a purge, or a particular phase. Directed tests now catch the other 9.
On processes, agents with a relay, without one, and of 0.4 were paused while commits replaced 32 MB under one tag, 8 times. Each read only whole commits, and caught up.
Two thirds of the simulator's seeds split updates, at nodes and at relays: 1,800 seeds had 31,000 split updates and 2,300 whole slots.
