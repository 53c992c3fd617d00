// Package invariant asserts conditions that only a programming error can violate. The checks are compiled in with the
// build tag "invariants", which the tests and the simulator use, and cost nothing without it.
package invariant

import "fmt"

// Check panics with the formatted message if condition is false. The caller evaluates condition in every build, so an
// expensive one belongs inside "if invariant.IsEnabled".
func Check(condition bool, format string, arguments ...any) {
	if IsEnabled && !condition {
		panic("invariant violated: " + fmt.Sprintf(format, arguments...))
	}
}

// Overwrite fills a released buffer, so that a later use of it gives wrong bytes at once.
func Overwrite(buffer []byte) {
	for filled := copy(buffer, "\xdb"); filled < len(buffer); filled *= 2 {
		copy(buffer[filled:], buffer[:filled])
	}
}
