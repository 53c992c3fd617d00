package transport

// maxHeldOutputBytes is the output above which a longer wait would save no system call.
const maxHeldOutputBytes = 64 << 10

// flushConnections sends proposals and votes first, since more writes wait for them than for any one
// client's output. Under a batch interval, that output leaves only twice in each interval, and once in a cycle.
func (l *Loop) flushConnections() {
	isHolding := l.holdsClientOutput()
	clients := l.unflushed[:0]
	for _, connection := range l.unflushed {
		if connection.isClient && (!isHolding || connection.canHoldOutput()) {
			clients = append(clients, connection)
		} else {
			connection.isUnflushed = false
			connection.flush()
		}
	}
	clear(l.unflushed[len(clients):])
	l.unflushed = clients
	if isHolding || len(clients) == 0 {
		return
	}
	for _, connection := range clients {
		connection.isUnflushed = false
		connection.flush()
	}
	clear(clients)
	l.unflushed = clients[:0]
	if interval := l.GetBatchInterval(); interval > 0 {
		l.pacer.isHoldingOutput = true
		l.runAfterBatchStart(interval/2, func() { l.pacer.isHoldingOutput = false })
	}
}

func (l *Loop) holdsClientOutput() bool { return l.pacer.isHoldingOutput && !l.isClosed.Load() }

func (c *Connection) canHoldOutput() bool {
	return !c.isClosed && c.queuedBytes < maxHeldOutputBytes && !c.bulk.isActive()
}
