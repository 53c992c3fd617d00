//go:build invariants

package invariant

// IsEnabled reports whether this build checks invariants.
const IsEnabled = true
