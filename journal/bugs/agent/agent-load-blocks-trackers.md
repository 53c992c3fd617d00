# Changes blocked the reads of tracking connections

**Found by** two testers of the clients, both models.

**How it showed.** During the `RKV.WATCH` of a large prefix, every `GET` of a connection with `CLIENT TRACKING` waited. With 4,000 such connections and 20,000 changes a second, one got no reply in 20 s.

**Cause.** Each change was looked up in each tracker, under the mutex that those reads take.

**Failed attempt.** Iterating over the smaller of the two sets helps one large pass, but a stream of small passes still visits every tracker.

**Fix.** One index has the trackers of each key.

**Cost.** A tracked key counts twice against its share of `--max-bytes`.

**Test.** `TestChangesDoNotBlockManyTrackers`.
