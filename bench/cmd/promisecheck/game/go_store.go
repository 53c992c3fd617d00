package game

import (
	"context"

	"github.com/helmsgate/ringkv"
)

// goStore commits asynchronously through the Go client, under a lease.
type goStore struct {
	client *ringkv.Client
	name   string
	writer *ringkv.Writer
}

func (s *goStore) openWriter() error {
	writer, err := s.client.OpenWriter(context.Background(), s.name, ringkv.WithLease(leaseDuration))
	if err == nil {
		s.writer = writer
	}
	return err
}

func (s *goStore) acquirePlayer(address string, isForced bool) ([]byte, error) {
	var options []ringkv.AcquireOption
	if isForced {
		options = append(options, ringkv.Force())
	}
	items, err := s.writer.AcquireGroup(context.Background(), ListPlayerKeys(address), options...)
	if err != nil {
		return nil, err
	}
	return items[0].Value, nil
}

func (s *goStore) releasePlayer(address string) error {
	var batch ringkv.Batch
	for _, key := range ListPlayerKeys(address) {
		batch.Release(key, nil)
	}
	return s.writer.Commit(context.Background(), &batch)
}

func (s *goStore) subscribeAddress(address string) error {
	return s.writer.Subscribe(context.Background(), address)
}

func (s *goStore) takeMessages() ([]ringkv.Message, error) {
	return s.writer.TakeMessages(), s.writer.Err()
}

func (s *goStore) startCommit(c commit) func() (bool, error) {
	var batch ringkv.Batch
	value, boost := c.player.EncodeValues()
	batch.Put(c.address, value)
	batch.Put(c.address+boostSuffix, boost, ringkv.TTL(LongTTL))
	if c.message != nil {
		batch.Ack(*c.message, nil)
	}
	if c.payment != nil {
		batch.Send(c.payee, encodeJSON(c.payment))
	}
	future := s.writer.CommitAsync(&batch)
	return func() (bool, error) {
		select {
		case <-future.Done():
			_, err := future.Wait(context.Background())
			return true, err
		default:
			return false, nil
		}
	}
}

func (s *goStore) loadPlayers(adoptedName string, adoptedEpoch uint64, visit func(string, []byte) bool) error {
	items := s.writer.Scan(context.Background(), PlayerPrefix)
	if adoptedName != "" {
		items = s.writer.Adopt(context.Background(), adoptedName, adoptedEpoch)
	}
	for item, err := range items {
		if err != nil || isAddress(item.Key) && !visit(item.Key, item.Value) {
			return err
		}
	}
	return nil
}

func (s *goStore) isIncremental() bool { return true }

func (s *goStore) close() { isFailure("close", s.client.Close()) }
