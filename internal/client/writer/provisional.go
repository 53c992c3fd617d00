package writer

import (
	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// A scan acquires keys ahead of its caller, which may stop before it gets them. So its resumptions are provisional: the record of a
// lost key goes on listing the name as a former owner, in any process, and a blocked key stays blocked. A confirmation ends both.
//
// For example, zone-1 adopts zone-2, which had taken Bob from it, and stops its scan before Bob. The scan has acquired Bob, but
// zone-1's put of its old state of Bob is still refused.

// provisionalRead describes the provisional resumption that a confirmation follows.
type provisionalRead struct {
	sequence uint64
	value    ownership.DeliveredValue
}

// newConfirmation returns Result.Confirmation for resumption, which has saved acquired. It has no Handler yet.
func (w *Writer) newConfirmation(resumption *Operation, acquired *record.Header) *Operation {
	if !acquired.HasFormerOwner(w.identity.Name) && !w.IsBlocked(resumption.Key) {
		return nil
	}
	value := ownership.DeliveredValue{Length: acquired.ValueLength, Checksum: acquired.Checksum}
	return &Operation{Kind: KindResume, Key: resumption.Key, confirmed: &provisionalRead{resumption.sequence, value}}
}
