package record

// DisplacementGap is the least distance between the generations of a forced acquisition and of the record that it takes
// from another name. A writer of format version 4 knows no former owners, and tells a loss from an expiry by this gap.
const DisplacementGap = 10_000
