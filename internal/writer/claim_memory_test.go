package writer_test

import (
	"fmt"
	"testing"
	"time"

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

func TestCloseCopiesItsClaimsOverSeveralTurnsOfTheLoop(t *testing.T) {
	const keyCount = 20_000
	e := openEvictingWriter(newScriptedCluster(t, writer.Config{}))
	for index := range keyCount {
		e.putExpiring(fmt.Sprint(index), time.Hour)
	}
	e.writer.Close()
	isCopiedAtOnce := e.snapshot != nil && len(e.snapshot.Owned) == keyCount
	knownissue.Expect(t, "Close copied every claim", func(t require.TestingT) {
		require.False(t, isCopiedAtOnce, "Close copied every claim before the loop could renew a lease")
	})
}
