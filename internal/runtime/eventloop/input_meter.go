package eventloop

// InputMeter is implemented by a Loop that bounds the time that a batch gives to its clients.
type InputMeter interface {
	// GetUnreadClientCount returns at least how many connections of clients had input that the last batch left unread.
	GetUnreadClientCount() int
}
