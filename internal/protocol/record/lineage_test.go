package record

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// newFormerOwners takes names, and "*name" for the overflow marker of name.
func newFormerOwners(names string) (former FormerOwners) {
	for index, name := range strings.Fields(names) {
		if taker, isMarker := strings.CutPrefix(name, "*"); isMarker {
			former[index] = newOverflowMarker(HashName(taker))
		} else {
			former[index] = HashName(name)
		}
	}
	return former
}

func TestNextFormerOwners(t *testing.T) {
	for _, test := range []struct {
		owner, author, former, taker, expected string
		isDeleted                              bool
	}{
		{owner: "a", taker: "a"},
		{author: "a", taker: "a"},
		{owner: "a", taker: "b", expected: "a"},
		{author: "a", taker: "b", expected: "a"},
		{owner: "a", isDeleted: true, taker: "b", expected: "a"},
		{isDeleted: true, former: "b a", taker: "c", expected: "b a"},
		{isDeleted: true, former: "b a", taker: "b", expected: "a"},
		{owner: "c", former: "b a", taker: "a", expected: "c b"},
		{owner: "e", former: "d c b a", taker: "f", expected: "e d c *f"},
		{owner: "f", former: "e d c *f", taker: "a", expected: "f e d *a"},
		{isDeleted: true, former: "e d c *f", taker: "d", expected: "e c *d"},
		{isDeleted: true, former: "e d c *f", expected: "e d c *f"},
		{author: "f", former: "e d c *f", expected: "f e d *"},
		{owner: "e", former: "d c b a", taker: "c", expected: "e d b a"},
		{owner: "ringkv-import-7", former: "a", taker: "b", expected: "a"},
		{owner: "b", former: "a", taker: "ringkv-import", expected: "b a"},
	} {
		header := Header{Version: Version{1, 1}, Owner: Writer{Name: test.owner}, Deleted: test.isDeleted, Lineage: Lineage{HashName(test.author), newFormerOwners(test.former)}}
		require.Equal(t, newFormerOwners(test.expected), header.GetNextFormerOwners(test.taker), "%+v", test)
	}
}

func TestOnlyAFormerOwnerIsRefusedAnAbsentKey(t *testing.T) {
	tombstone := Header{Version: Version{1, 1}, Deleted: true, Lineage: Lineage{FormerOwners: newFormerOwners("b a")}}
	for name, expected := range map[string]bool{"a": false, "b": false, "c": true, "ringkv-import": true} {
		require.Equal(t, expected, Writer{Name: name}.CanAcquire(tombstone, AcquireImplicit), name)
		require.True(t, Writer{Name: name}.CanAcquire(tombstone, AcquireExplicit), name)
	}
}

func TestNoNumberOfLossesMakesAFormerOwnerNew(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		header, isLost, lastHolder := Header{Deleted: true}, map[string]bool{}, ""
		for range 30 {
			name := fmt.Sprint("zone-", random.IntN(8))
			if header.Owner.Name != "" {
				isLost[header.Owner.Name] = true
			}
			if random.IntN(4) == 0 && header.HasFormerOwner(name) {
				header = Header{Deleted: true, Lineage: Lineage{FormerOwners: header.GetNextFormerOwnersWith(name)}}
			} else {
				header, lastHolder = Header{Owner: Writer{Name: name}, Lineage: Lineage{FormerOwners: header.GetNextFormerOwners(name)}}, name
				delete(isLost, name)
			}
			tombstone := Header{Deleted: true, Lineage: header.Lineage}
			for former := range isLost {
				require.True(t, tombstone.HasFormerOwner(former))
			}
			require.Equal(t, isLost[lastHolder], tombstone.HasFormerOwner(lastHolder))
		}
	}
}

func TestLineageEncodingIsParsedOnlyWhole(t *testing.T) {
	for _, expected := range []Lineage{{Author: 7}, {FormerOwners: newFormerOwners("a")}, {7, newFormerOwners("a b c d")}} {
		encoded := expected.AppendTo([]byte("prefix"))[len("prefix"):]
		var parsed Lineage
		for length := range encoded {
			require.Zero(t, parsed.Parse(encoded[:length]))
		}
		require.Equal(t, len(encoded), parsed.Parse(append(encoded, 1)))
		require.Equal(t, expected, parsed)
		clear(encoded[1:9])
		require.Zero(t, parsed.Parse(encoded), "a hash is zero")
	}
	require.Zero(t, new(Lineage).Parse([]byte("\x0a"+strings.Repeat("x", 40))), "five former owners")
}

func TestImportedLineageKeepsEveryFormerOwnerOfBothSides(t *testing.T) {
	passKey := func(prefix string, nameCount int) (header Header, losers []string) {
		for index := range nameCount {
			name := fmt.Sprint(prefix, index)
			header, losers = Header{Owner: Writer{Name: name}, Lineage: Lineage{FormerOwners: header.GetNextFormerOwners(name)}}, append(losers, name)
		}
		return Header{Owner: Writer{Name: "owner"}, Lineage: Lineage{FormerOwners: header.GetNextFormerOwners("owner")}}, losers
	}
	for importedCount := range 2 * MaxFormerOwners {
		for presentCount := range 2 * MaxFormerOwners {
			imported, importedLosers := passKey("source-", importedCount)
			written, presentLosers := passKey("destination-", presentCount)
			written.AddLineage(imported.Lineage)
			deleted := Header{Deleted: true, Lineage: Lineage{FormerOwners: written.GetNextFormerOwners("owner")}}
			for _, loser := range append(importedLosers, presentLosers...) {
				require.True(t, deleted.HasFormerOwner(loser), "%s, of %d and %d", loser, importedCount, presentCount)
			}
			require.False(t, deleted.HasFormerOwner("owner"))
			require.Equal(t, importedCount+presentCount > MaxFormerOwners, deleted.HasFormerOwner("other"))
		}
	}
}
