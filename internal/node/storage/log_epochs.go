package storage

import "github.com/helmsgate/ringkv/internal/protocol/record"

// ListStartPositions returns the position at which this process found the log, in each earlier log epoch that ended there.
// The first is that of the process that wrote the entry. It includes the epochs that damage has made unknown at this start.
func (s *Store) ListStartPositions() []record.Position { return s.history.ListStartPositions() }
