package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestFormerOwnerRevivesNoKeyInAnImportedCluster(t *testing.T) {
	t.Parallel()
	source, destination, path := startCluster(t, 3, ""), startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	source.run("put", "--writer", "seller", "sword", "1").requireSuccess()
	source.run("put", "--writer", "buyer", "--take-ownership", "sword", "2").requireSuccess()
	source.run("export", path).requireSuccess()
	destination.run("import", path).requireSuccess()
	destination.run("delete", "--writer", "buyer", "sword").requireSuccess()
	_, err := destination.openWriter("seller").Put(t.Context(), "sword", []byte("1"))
	knownissue.Expect(t, "the sold key is created again", func(t require.TestingT) {
		require.ErrorIs(t, err, ringkv.ErrNotOwner, "the sold key is created again")
	})
}
