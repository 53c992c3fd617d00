package wal

import (
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// maxChainBytes bounds an encoded chain without its key.
const maxChainBytes = 44

func getMaxChainBytes(chain *record.IntentChain) int {
	if chain == nil {
		return 0
	}
	return maxChainBytes + len(chain.NextKey)
}

func appendChain(buffer []byte, chain *record.IntentChain) []byte {
	wasAbsent := uint64(0)
	if chain.WasAbsent {
		wasAbsent = 1
	}
	buffer = appendNumbers(buffer, chain.Previous.Generation, chain.Previous.Counter, wasAbsent, chain.NextVersion.Generation, chain.NextVersion.Counter)
	return appendString(buffer, chain.NextKey)
}

func (d *decoder) readChain() *record.IntentChain {
	return &record.IntentChain{
		Previous:    record.Version{Generation: d.readUint64(), Counter: d.readUint64()},
		WasAbsent:   d.readNumber(1) == 1,
		NextVersion: record.Version{Generation: d.readUint64(), Counter: d.readUint64()},
		NextKey:     strings.Clone(d.readString(record.MaxKeyBytes)),
	}
}
