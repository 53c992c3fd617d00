package wal

import (
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// maxLinkBytes bounds an encoded link without its key.
const maxLinkBytes = 44

func getMaxLinkBytes(link *record.Link) int {
	if link == nil {
		return 0
	}
	return maxLinkBytes + len(link.NextKey)
}

func appendLink(buffer []byte, link *record.Link) []byte {
	wasAbsent := uint64(0)
	if link.WasAbsent {
		wasAbsent = 1
	}
	buffer = appendNumbers(buffer, link.Previous.Generation, link.Previous.Counter, wasAbsent, link.NextVersion.Generation, link.NextVersion.Counter)
	return appendString(buffer, link.NextKey)
}

func (d *decoder) readLink() *record.Link {
	return &record.Link{
		Previous:    record.Version{Generation: d.readUint64(), Counter: d.readUint64()},
		WasAbsent:   d.readNumber(1) == 1,
		NextVersion: record.Version{Generation: d.readUint64(), Counter: d.readUint64()},
		NextKey:     strings.Clone(d.readString(record.MaxKeyBytes)),
	}
}
