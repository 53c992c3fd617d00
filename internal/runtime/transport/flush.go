package transport

// flushConnections sends proposals and votes first, since more writes wait for them than for any one client's output.
func (l *Loop) flushConnections() {
	for _, isClient := range [...]bool{false, true} {
		for _, connection := range l.unflushed {
			if connection.isClient == isClient {
				connection.isUnflushed = false
				connection.flush()
			}
		}
	}
	clear(l.unflushed)
	l.unflushed = l.unflushed[:0]
}
