# A split restarted every stream, and stopped the range's writes

**Found by** the benchmark `peak-double-cold-reads`, and traced by a model.

**Symptom.** The first second of a join at peak had a visible p99 of up to 795 ms, and a lag of up to 1 s, with idle cores.

**Cause.** Each split ended the streams of all views of its range at once. Each new epoch also held an origin's proposals until a voter had pulled it.

**Wrong guess.** The streams alone: with them kept, saves still took up to 383 ms.

**Fix and cost.** See [splits-at-peak.md](../../decisions/splits-at-peak.md).

**Tests.** `TestPartsOfASplitStayCurrentAndReconcileOnceEach`, `TestBarrierOfASplitStreamCoversEveryPart` and `TestNewEpochOfTheSameVotersDelaysNoWrite`.
