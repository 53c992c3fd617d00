# The end of the log in memory

## Problem

Every value was allocated when its message was decoded, kept as the cache's entry, and copied into a commit buffer. At 46,000 writes/s on 3 nodes, allocation, collection and
page faults took 9.5 of 81 µs for each write. A prototype that kept whole segments in memory saved a tenth, but reused its buffers unchecked.

## Design

A value is copied once, from the receive buffer into an **image**: up to 8 MiB of consecutive frames, as they are on the disk. Commits are written from it, and reads of recent values are slices of it.
The cache keeps only what was read from the disk, in up to three quarters of `--cache-bytes`; the images have the rest.

| memory | valid | how to keep it | what a test overwrites |
|---|---|---|---|
| A decoded `Write` or `Exchange`, with its values | During its handler | `wire.Retain`: the admission queue, a backup's hold, commits and large values | The simulated network, after every handler |
| A value from `PeekSaved` | During the callback, until a mutation | A copy: reads that also wait for the disk | The store, when it releases an image under `-tags invariants` |
| The value of an open proposal | Until the proposal is recycled | A pin on its image | The same |

A pinned image is never reused: it goes to the garbage collector, and the log allocates another. A leaked pin thus costs one allocation, and no wrong byte.

## Options

| option | outcome |
|---|---|
| One image for each segment, as in the prototype | Rejected on paper: two segments are 32 MiB, half of what the store of a 256 MiB node has |
| Move an open frame to the next image | Rejected: ending the frame at the image's end costs one more commit in 8 MiB, and no copy |
| Proposals hold only a location, and no pin | Rejected: with a small cache, a proposal that is repeated in a new epoch could find its value gone |
| Keys from slabs of 8 KiB | 512 bytes instead. A stalled view keeps up to 65,536 keys, and each keeps its slab |
| Huge pages and a prefault for the next image | 33.2 against 33.0 µs without (one run each). I had missed that the whole heap already has huge pages. Removed |

## Gain by itself

`helmsgate-small` at 76,600 writes/s on an idle 32-vCPU machine, with the old batching (and without its sender threads): 57.9 and 56.1 µs against 68.5 and 63.0, and a visible p99 of 21 and 17 ms
against 69 and 22. The largest node had 412 and 445 MiB against 473 and 461.

The cost: the images also hold superseded values, and drop a value by age, not by use. A key that is read often and written rarely therefore costs one more disk read. A copied range is now copied once more on the loop.
