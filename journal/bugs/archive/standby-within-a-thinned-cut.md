# A standby that is left within a thinned cut cannot be promoted (open)

**Found by** the checker of the standby, a model. Release 0.5 had made it a caveat of the manual.

**How it shows.** A follower dies within a cut, and none runs for `--thin-after`. If the primary has lost data in a recovery within the next 4,096 cuts, `promote` is refused. So it is after the retention, or after damage.
`export` of the standby works, and the error says so.

**Cause.** A standby is promoted only at a whole cut, and no object has the rest of that one: its merged run ends after the recovery.

**Not tried.** A run that ends at each recovery would complete the cut, but runs have fixed lengths, which readers of 0.5 rely on. After the retention only the standby could still have the rest, if it staged each cut before it applied it, which doubles its writes.

**Test.** `TestConsumerCompletesItsCutAfterARecoveryAndThinning`.
