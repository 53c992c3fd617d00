# A read's error names a lost connection instead of the refusal

**Found by** `TestNoReadOrCutHasATTLThatIncludesDowntime`, in seed 5, after an unrelated change had shifted its timing.

**How it showed.** Two voters refused a read because they were copying deadlines, and the third was cut off. The error said only that the third had disconnected.

**Cause.** A read kept its last failure, whichever that was.

**Fix.** A lost connection does not replace an earlier cause. The session appends the state of its connections anyway.
