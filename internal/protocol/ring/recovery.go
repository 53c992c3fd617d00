package ring

// Recovery describes the last recovery that has started an incarnation. It is zero before the first.
type Recovery struct {
	// ID identifies the operator's request.
	ID uint64 `json:"ID"`
	// FirstWriterEpoch is the lowest writer epoch that nodes accept. Every earlier writer has ended.
	FirstWriterEpoch uint64 `json:"FirstWriterEpoch"`
	// FirstCertainEpoch is the FirstWriterEpoch of the last recovery that may have lost changes of writer names, or zero.
	// A lower epoch may have a successor that nobody remembers, so it is neither reopened nor adopted unless AcceptsAnyEpoch.
	FirstCertainEpoch uint64 `json:"FirstCertainEpoch,omitempty"`
	AcceptsAnyEpoch   bool   `json:"AcceptsAnyEpoch,omitempty"`
	// IsHeld means that nodes serve only the operator's tools. HasWithheldKeys prevents the end of that hold.
	IsHeld          bool `json:"IsHeld,omitempty"`
	HasWithheldKeys bool `json:"HasWithheldKeys,omitempty"`
}

// IsWriterTableExact reports whether the last recovery has kept every change of a writer name.
func (r Recovery) IsWriterTableExact() bool { return r.FirstCertainEpoch < r.FirstWriterEpoch }

// RefusesEpoch reports whether a conditional open and an adoption must refuse epoch, because its successor may be lost.
func (r Recovery) RefusesEpoch(epoch uint64) bool {
	return epoch != 0 && epoch < r.FirstCertainEpoch && !r.AcceptsAnyEpoch
}
