package writer

import (
	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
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

// NewConfirmation returns the operation that makes the key of o, a provisional resumption that has ended with result, writable.
// It is nil unless result.NeedsConfirmation, and has no Handler yet. Submit it once the application has the value.
func (o *Operation) NewConfirmation(result Result) *Operation {
	if !result.NeedsConfirmation {
		return nil
	}
	return &Operation{Kind: KindResume, Key: o.Key, confirmed: &provisionalRead{o.sequence, result.GetDeliveredValue()}}
}

// GetDeliveredValue identifies the value of r, the result of a successful acquisition.
func (r Result) GetDeliveredValue() ownership.DeliveredValue {
	return ownership.DeliveredValue{Length: r.Acquired.ValueLength, Checksum: r.Acquired.Checksum}
}

// GetConfirmedValue returns the value that the application has got, if o is a result of NewConfirmation.
func (o *Operation) GetConfirmedValue() (value ownership.DeliveredValue, isConfirmation bool) {
	if o.confirmed == nil {
		return value, false
	}
	return o.confirmed.value, true
}
