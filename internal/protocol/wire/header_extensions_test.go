package wire

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestHeaderWithAReservedExtensionIsRefused(t *testing.T) {
	var codec Codec
	encoded := codec.Encode(nil, &ReadHeadersReply{Headers: []record.Header{{Version: record.Version{Generation: 1}, Checksum: math.MaxUint32}}})
	// The last byte of the checksum's varint has its bits 28 to 34, and one byte of the clock follows.
	encoded[len(encoded)-2] |= 1 << (34 - 28)
	_, err := codec.Decode(encoded)
	require.ErrorContains(t, err, "extension bits")
}

func TestEveryMessageKeepsTheLineage(t *testing.T) {
	header := record.Header{Version: record.Version{Generation: 1, Counter: 1}, Checksum: math.MaxUint32}
	header.Lineage = record.Lineage{Author: 1, FormerOwners: record.FormerOwners{2, 3, math.MaxUint64}}
	carried := record.Record{Key: "key", Header: header}
	records := []record.Record{carried}
	for _, message := range []Message{
		&PrepareReply{Newest: header},
		&ReadHeadersReply{Headers: []record.Header{header}},
		&ReadReply{Records: records},
		&InspectRecordsReply{Records: records},
		&SnapshotReply{Records: records},
		&Write{Record: carried},
		&TransferReply{Records: records},
		&Exchange{Proposals: []Proposal{{Record: carried}}},
		&Exchange{Votes: []Vote{{NewestRecord: &carried}}},
		&PullReply{States: []KeyState{{Saved: header}}},
		&PullReply{States: []KeyState{{Pending: header}}},
		&ExpiryProposal{Keys: []ExpiringKey{{}, {Ending: record.Ending{FormerOwners: header.Lineage.FormerOwners}}}},
		&ExpiryProposal{Keys: []ExpiringKey{{}, {IsTransactional: true}}},
	} {
		for _, version := range []uint8{MinFormatVersion, FormatVersion} {
			codec := Codec{ReceiverVersion: version}
			decoded, err := codec.Decode(codec.Encode(nil, message))
			require.NoError(t, err)
			require.Equal(t, message, decoded)
		}
	}
}
