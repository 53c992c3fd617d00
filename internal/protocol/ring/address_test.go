package ring_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestNodeIsFoundByEverySpellingOfItsAddress(t *testing.T) {
	spellingsByNode := [][]string{
		{"[FD00::A3]:7000", "[fd00::a3]:7000", "[fd00:0:0::00a3]:07000"},
		{"[fd00::a3]:700"},
		{"10.0.0.1:7000", "[::ffff:10.0.0.1]:7000", "10.0.0.1:07000"},
		{"Store1.Example:7000", "store1.example:7000"},
		// A search domain can make this another host.
		{"store1.example.:7000"},
	}
	var current ring.Ring
	for index, spellings := range spellingsByNode {
		current.Nodes = append(current.Nodes, ring.Node{ID: ring.NodeID(index + 1), Address: spellings[0]})
	}
	for index, spellings := range spellingsByNode {
		for _, spelling := range spellings {
			require.Same(t, &current.Nodes[index], current.FindNodeByAddress(spelling), spelling)
		}
	}
	require.Nil(t, current.FindNodeByAddress("[fd00::a4]:7000"))
	require.Nil(t, current.FindNodeByAddress(""))

	// Release 0.4 admitted a second node under another spelling.
	current.Nodes = append(current.Nodes, ring.Node{ID: 6, Address: "[fd00::a3]:7000"})
	require.EqualValues(t, 6, current.FindNodeByAddress("[fd00::a3]:7000").ID)
}
