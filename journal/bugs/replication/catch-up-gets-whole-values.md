# Whoever was behind got whole values, and never caught up

**Found by** the core tester, a model. The tester of leads, a model, showed the same for a join and a leave.

**How it showed.** Under 10,000 small edits a second of values of 30 KB, a voter received 1.2 MB/s. After a plain restart it received 105 MB/s, and did not vote again while the load lasted.
A view that was cut off for 5 s kept its link full, with a lag of 20 to 44 s.

**Cause.** Writes are admitted by the size of their deltas. But only a proposal, and a change for a stream with no open request, could omit an anchor.

**Fix.**

- A `Fetch` names the anchor that its sender holds, and the source then reads and sends only the delta. If that is of no use, the repetition names none.
- A transfer counts held anchors as bytes that it need not get, and so changes to listing and fetching by name.
- A stream gets deltas while it loads or reconciles, and in its replay. The rule about open requests is gone.
- A view's reload names the anchor that it holds. A delta whose anchor it lacks costs one load of the key, however many follow before the answer.

A name is a 4-byte tag and only a hint, in trailing fields that 0.5 ignores. So no connection needs a version check.

**What needed care.**

- Without the single load for each key, a key that changes 100 times a second and has a new anchor would be loaded 100 times for each second of backlog. That is the same collapse.
- During a first load the view expects the anchor from the listing, and names it ahead. If that guess is wrong, the answer is a delta that looks like a change.
  So while such a request is being served, a delta without its anchor causes a whole load, which inherits the request's hold on the watermark, and delays the prefixes that waited for it.
- The feed could instead skip the changes of keys that its listing has yet to reach. But another watch of the view may already show such a key.

**Result.** One run each on a busy machine, at 10,000 to 12,000 edits a second:

| trigger | before | after |
|---|---|---|
| A node is down for 5 s, in a tmpfs | Never, at 105 MB/s | Votes after 1 s, and 3 MB |
| The same on a shared disk | Not run | 4 s, and 9 MB |
| A node joins, at 200 Mbit/s | Never | 7 s, as without deltas |
| A node leaves, at 80 Mbit/s | Never | 14 s |
| A view is cut off for 5 s, at 100 Mbit/s | A lag of 20 to 44 s | 29 ms after 5 s |

**Cost.** About 4 bytes for each key of a fetch or a reload, and 8 bytes of memory for each key of an open request. A node reads each named anchor from its disk, [as a voter does](../storage/delta-on-corrupt-anchor.md).
A view still gets a whole value, once, if the source has the delta only on its disk.

**What the tester of this fix, a model, found.**

- A fetch named no anchor under 4 KiB, although a commit with one larger member omits those too, as does any writer of 0.5. A restarted node had not caught up after 536 MB. A fetch now names every anchor, and needs 1 s and 5 MB.
- A view of 0.5 loads a key again for each delta that it cannot apply, so its first load took 40 s instead of 9. It again gets whole values while it loads, and needs 8 s. `TestViewOfFormatVersion5GetsNoDeltaWhileItLoads` covers that.
- Neighbors of 0.5 answer with whole values, so the first node of an upgrade can still fail to catch up. The upgrade steps give the threshold.
- After a cut of 15 s, a view of 100,000 keys of 3.5 KB lagged for 20 s more, because the deltas had left the source's memory. That stays.

**Tests.** `TestNodeThatIsBehindGetsDeltasWithoutTheirAnchors`, `TestViewCatchesUpUnderEditsWithoutLoadingItsAnchorsAgain` and `TestFirstLoadUnderEditsTakesAboutItsTransferTime` fail without the fix.
`TestDeltasWithAMissingAnchorCostOneLoad` covers the single load.
