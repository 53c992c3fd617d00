package wire

import "fmt"

// NewFailure returns the reply to a Command that failed with status.
func NewFailure(status Status, format string, arguments ...any) CommandReply {
	return CommandReply{Status: status, Message: fmt.Sprintf(format, arguments...)}
}
