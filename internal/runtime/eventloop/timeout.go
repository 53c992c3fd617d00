package eventloop

import "errors"

// IsTimeout reports whether cause, as Handler.HandleClose gets it, means that the peer fell silent, and did not end the connection itself.
func IsTimeout(cause error) bool {
	var timeout interface{ Timeout() bool }
	return errors.As(cause, &timeout) && timeout.Timeout()
}
