# An `Unwatch` or a `SetTick` during a change of source was lost

**Found by** the views' tester, a model, by reading. It was reproduced in the model cluster only.

**How it showed.** A view that returned to its former source kept a subscription that it had ended, and that source ignored the new tick.

**Cause.** Both went only to the new stream.

**Fix.** An unwatch closes the outgoing stream, as a watch does. A return sends the tick again.

**Cost.** After an unwatch, the view's lag grows until the new source has reconciled.

**Test.** `TestUnwatchAndTickDuringASourceChangeSurviveAReturn`.
