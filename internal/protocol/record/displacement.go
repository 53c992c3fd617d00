package record

// DisplacementGap is the least distance between the generations of a forced acquisition and of the record that it takes
// from another name. A writer whose forced acquisition is unanswered tells by the distance how often the key can have changed hands since.
const DisplacementGap = 10_000
