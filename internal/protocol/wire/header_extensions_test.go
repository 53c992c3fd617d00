package wire

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// listRecordMessages returns each message that can carry header, and whether it is a reply to a client.
func listRecordMessages(header record.Header) map[Message]bool {
	carried := record.Record{Key: "key", Header: header}
	records := []record.Record{carried}
	return map[Message]bool{
		&PrepareReply{Newest: header}:                       true,
		&ReadHeadersReply{Headers: []record.Header{header}}: true,
		&ReadReply{Records: records}:                        true,
		&InspectRecordsReply{Records: records}:              true,
		&SnapshotReply{Records: records}:                    true,
		&Write{Record: carried}:                             false,
		&TransferReply{Records: records}:                    false,
		&Exchange{Proposals: []Proposal{{Record: carried}}}: false,
		&Exchange{Votes: []Vote{{NewestRecord: &carried}}}:  false,
		&PullReply{States: []KeyState{{Saved: header}}}:     false,
		&PullReply{States: []KeyState{{Pending: header}}}:   false,
		&ExpiryProposal{Keys: []ExpiringKey{{}, {Ending: record.Ending{FormerOwners: header.Lineage.FormerOwners}}}}: false,
	}
}

func TestLineageIsOmittedOnlyForAClientOfFormatVersion4(t *testing.T) {
	header := record.Header{Version: record.Version{Generation: 1, Counter: 1}, Checksum: math.MaxUint32}
	plainEncodings := map[string]bool{}
	for message := range listRecordMessages(header) {
		plainEncodings[string((&Codec{ReceiverVersion: FormatVersion4}).Encode(nil, message))] = true
	}
	header.Lineage = record.Lineage{Author: 1, FormerOwners: record.FormerOwners{2, 3, math.MaxUint64}}
	for message, isForClient := range listRecordMessages(header) {
		for _, version := range []uint8{FormatVersion4, FormatVersion5} {
			codec := Codec{ReceiverVersion: version}
			encoded := codec.Encode(nil, message)
			require.Equal(t, isForClient && version == FormatVersion4, plainEncodings[string(encoded)], "%T for version %d", message, version)
			if decoded, err := codec.Decode(encoded); !plainEncodings[string(encoded)] {
				require.NoError(t, err)
				require.Equal(t, message, decoded)
			}
		}
	}
}

func TestHeaderWithAReservedExtensionIsRefused(t *testing.T) {
	var codec Codec
	encoded := codec.Encode(nil, &ReadHeadersReply{Headers: []record.Header{{Version: record.Version{Generation: 1}, Checksum: math.MaxUint32}}})
	// The last byte of the checksum's varint has its bits 28 to 34.
	encoded[len(encoded)-1] |= 1 << (34 - 28)
	_, err := codec.Decode(encoded)
	require.ErrorContains(t, err, "extension bits")
}
