package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeersAgreeOnTheirHighestCommonVersion(t *testing.T) {
	for _, testCase := range []struct {
		first, second versionRange
		expected      uint8
	}{
		{versionRange{2, 2}, versionRange{2, 2}, 2},
		{versionRange{2, 2}, versionRange{2, 3}, 2},
		{versionRange{2, 4}, versionRange{3, 6}, 4},
		{versionRange{2, 2}, versionRange{3, 4}, 0},
		{versionRange{2, 2}, versionRange{1, 1}, 0},
	} {
		for _, pair := range [][2]versionRange{{testCase.first, testCase.second}, {testCase.second, testCase.first}} {
			version, err := pair[0].negotiateVersion(pair[1])
			require.Equal(t, testCase.expected, version, "%v", pair)
			require.Equal(t, testCase.expected == 0, err != nil, "%v", pair)
		}
	}
}

func TestPreambleOfAnotherRelease(t *testing.T) {
	loop := NewLoop()
	defer loop.Close()
	// Releases 0.1 to 0.4.
	for preamble, versions := range map[string]string{"ringkv\x01\x00": "1", "ringkv\x02\x00": "2", "ringkv\x03\x10": "2 to 3", "ringkv\x04\x20": "2 to 4"} {
		client := newRecordingHandler()
		dialAndSend(NewNetwork(loop, Config{}), startRawServer(t, []byte(preamble)), client)
		expectCause(t, client, ErrIncompatible, "the peer uses wire format "+versions+", this process uses 5 to 6; upgrade the peer as CHANGELOG.md describes")
	}

	// Release 0.5, and a later release that speaks versions 6 and 7.
	for preamble, expected := range map[string]uint8{"ringkv\x05\x10": 5, "ringkv\x07\x10": 6} {
		network := NewNetwork(loop, Config{})
		connection := dialAndSend(network, startRawServer(t, []byte(preamble)), newRecordingHandler())
		require.Eventually(t, func() bool { return getStats(network).ConnectionCount == 1 }, testTimeout, testTimeout/10000)
		loop.Call(func() { require.Equal(t, expected, connection.(*Connection).GetFormatVersion()) })
	}
}
