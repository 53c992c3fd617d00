package record

// DisplacementGap is the least distance between the generation of a forced acquisition and that of the
// record that it takes from another name. Every later record of the key is above that generation, and
// so is the slot's floor after a purge. An expiry takes only the next generation. See journal/decisions/ownership.md.
const DisplacementGap = 10_000
