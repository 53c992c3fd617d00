package sim

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// drawLease returns no lease, or one that a fault may outlast.
func (c *cluster) drawLease() time.Duration {
	return pickElement(c.random, 0, 0, c.settings.faultDuration, c.getLongestLease())
}

func (c *cluster) getLongestLease() time.Duration { return 4 * c.settings.faultDuration }

// adoptRecentWriter adopts one of the last epochs that any client opened, dead or alive. Several clients may ask for the same.
func adoptRecentWriter(cl *client, _ string) {
	c := cl.cluster
	if cl.writer == nil {
		return
	}
	target := pickElement(c.random, c.openedWriters[max(0, len(c.openedWriters)-3):]...)
	if target.Name == cl.writer.GetIdentity().Name {
		return
	}
	adopter := cl.writer
	cl.adoptWriter(target, func(keys []string) {
		// The keys that it leaves stay adopted, for its later writes and for its own adopter.
		for _, key := range keys {
			if cl.writer == adopter && c.random.IntN(2) == 0 {
				cl.submitWrite(history.Resume, key, 0)
			}
		}
	})
}

// adoptWriter runs the decision and the listing of Writer.Adopt, and passes a successful result to done.
func (cl *client) adoptWriter(target record.Writer, done func(keys []string)) *history.Adoption {
	return cl.adoptAs(cl.writer, target, done)
}

func (cl *client) adoptAs(adopter *writer.Writer, target record.Writer, done func(keys []string)) *history.Adoption {
	c := cl.cluster
	call := &history.Adoption{Adopter: adopter.GetIdentity(), Target: target, Start: c.Now(), End: history.Never}
	c.history.Adoptions = append(c.history.Adoptions, call)
	cl.openCount++
	adopter.Adopt(target, writer.Permissions{}, c.settings.writer.RequestTimeout, func(keys []string, err error) {
		cl.openCount--
		call.End, call.IsWon, call.Keys = c.Now(), err == nil, keys
		c.logf("%s adopted %v of %v as %v: %v", cl.address, keys, target, call.Adopter, err)
		if err == nil {
			c.counts[Adoptions]++
			done(keys)
		}
	})
	return call
}
