# `promote` missed a running primary whose cuts were over 3 s apart

**Found by** a review of the manual's caveats, by a model.

**How it showed.** With an `--interval` of over 3 s, `promote` could succeed without `--force` while the primary took writes and published cuts.

**Cause.** The wait for a new cut was a constant. The archive does not store the workers' interval.

**Fix.** The wait is twice the median time between the last six cuts, by their ages, and at least 3 s. The median keeps one outage of the workers from delaying a promotion. A wait of over 30 s is refused, and the error names `--force`.

**Cost.** Up to six more reads, and a longer wait with an interval of over 1.5 s. The spacing is unknown after one cut, and follows a longer interval only from its third cut.

**Test.** `TestPromotionWaitsForTwiceTheSpacingOfTheLastCuts`.
