package session

import (
	"errors"
	"fmt"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Errors that the read and write sides share. The root package documents and exports them.
var (
	ErrUnavailable  = errors.New("cluster unavailable")
	ErrOverloaded   = errors.New("overloaded")
	ErrTooLarge     = errors.New("too large")
	ErrDenied       = wire.ErrDenied
	ErrWrongCluster = errors.New("wrong cluster")
	ErrClosed       = errors.New("closed")
	ErrStandby      = fmt.Errorf("%w: it is a standby, which refuses writes until ringkv promote", ErrUnavailable)
)
