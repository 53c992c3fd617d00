package writer

// Condition is what a put, a delete or a release requires of its key. It is checked before the key's ownership. Zero is none.
type Condition uint8

const (
	// IfExists requires a value. It needs no evidence of a loss, and so has no time limit.
	IfExists Condition = 1 << iota
	// IfAbsent requires the key to have no value, and lets a former owner create it.
	IfAbsent
)

func (c Condition) isMet(isLive bool) bool { return c == 0 || isLive == (c == IfExists) }
