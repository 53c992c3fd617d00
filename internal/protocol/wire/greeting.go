package wire

// IsClientGreeting reports whether message shows that its sender is a client or a relay, and no node.
func IsClientGreeting(message Message) bool {
	switch Unwrap(message).(type) {
	case *Hello, *RelayProbe:
		return true
	default:
		return false
	}
}
