package writer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/writer"
)

func TestClaimsDoNotGrowWithOwnedKeys(t *testing.T) {
	countClaims := func(keyCount int) int {
		e := openEvictingWriter(newScriptedCluster(t, writer.Config{}))
		for index := range keyCount {
			require.NoError(t, e.run(e.writer, fmt.Sprintf("put %d a", index)).Err)
		}
		e.writer.Close()
		return len(e.snapshot.Owned)
	}
	initialCount, doubledCount := countClaims(2000), countClaims(4000)
	knownissue.Expect(t, "claims of a writer that caches one key", func(t require.TestingT) {
		require.Less(t, doubledCount, initialCount*3/2, "claims of a writer that caches one key")
	})
}
