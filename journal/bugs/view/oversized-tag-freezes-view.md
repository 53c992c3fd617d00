# Over 12 MiB of waiting commits under one tag freeze a slow view

Version 0.5 closed it by [sending such an update in parts](../../decisions/unbounded-groups.md). The rest of this page describes 0.4.

**Found by** the tester of histories, a model.

**How it showed.** Commits changed 16 MB under one tag in each second, on a link of 5 MB/s. The lag was 49 s after 50 s, and truthful.

**Cause.** A stream reads a slot's waiting keys at one instant, and sends them in one message. Past `maxGroupBytes` it ends, and so does each next one before it has reconciled.

**No fix was built.** A node serves only the newest version of a key, so any complete fix needs a snapshot of unbounded size.

| option | why it was rejected on paper |
|---|---|
| Send the group in several messages | The node holds all of it in memory for each slow client, which only moves the limit |
| Split the group into sets of keys that share no commit | Transfers between random keys join all of them into one set |
| Read the snapshot's values from the log as the credit allows | A slow client would delay the cleaning of segments. This is the likeliest complete fix |

A second review found no small change either. Several messages would need a flag that older views ignore, so they would publish part of a commit, and version 4 cannot tell them from newer ones.
The slow reload of a smaller tag after a change of source [is fixed](watch-freezes-slow-view.md).

**Test.** `TestSlowViewGetsCommitsPastTheSizeLimitOfOneTag` is expected to fail.
