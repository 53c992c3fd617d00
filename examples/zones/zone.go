package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
)

const (
	playersPerZone = 20
	// zoneLease must exceed any pause of a zone's process or network.
	zoneLease = 30 * time.Second
)

// zone is one zone server. In production each is a process with its own client.
type zone struct {
	client  *ringkv.Client
	writer  *ringkv.Writer
	view    *ringkv.View
	players map[string]*player

	// The fields below cover the ticks since the last report.
	changeCount int
	treasury    string
	highestLag  time.Duration
}

// startZone connects, loads the shared state and takes ownership of the zone's players.
func startZone(ctx context.Context, config ringkv.Config, name string, lease time.Duration) (*zone, error) {
	client, err := ringkv.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	z := &zone{client: client, players: map[string]*player{}}
	if err := z.load(ctx, name, lease); err != nil {
		return nil, errors.Join(fmt.Errorf("start %s: %w", name, err), client.Close())
	}
	return z, nil
}

func (z *zone) load(ctx context.Context, name string, lease time.Duration) (err error) {
	if z.writer, err = z.client.OpenWriter(ctx, name, ringkv.WithLease(lease)); err != nil {
		return err
	}
	if z.view, err = z.client.NewView(ringkv.ViewConfig{}); err != nil {
		return err
	}
	if err := errors.Join(z.view.Watch(ctx, guildKey), z.view.WatchPrefix(ctx, pricePrefix), z.view.WatchPrefix(ctx, presencePrefix)); err != nil {
		return err
	}
	for index := range playersPerZone {
		if err := z.acquirePlayer(ctx, getPlayerName(name, index)); err != nil {
			return err
		}
	}
	// The cluster deletes this key when the zone closes, is fenced or loses its lease.
	_, err = z.writer.Put(ctx, presencePrefix+name, nil, ringkv.Ephemeral())
	return err
}

// acquirePlayer takes all of a player's keys or none.
func (z *zone) acquirePlayer(ctx context.Context, name string) error {
	added := newPlayer(name)
	items, err := z.writer.AcquireGroup(ctx, []string{added.getStepsKey(), added.getStaminaKey()})
	for _, item := range items {
		err = errors.Join(err, added.applyItem(item))
	}
	if err != nil {
		return err
	}
	z.players[name] = added
	return added.checkConsistency()
}

func (z *zone) releasePlayer(ctx context.Context, name string) (*player, error) {
	released := z.players[name]
	delete(z.players, name)
	var batch ringkv.Batch
	released.encodeFields(func(key string, value []byte) { batch.Release(key, value) })
	return released, z.writer.Commit(ctx, &batch)
}

// runTick never waits for the network: reads come from memory, and writes are asynchronous.
func (z *zone) runTick() error {
	for range z.view.Changes() {
		z.changeCount++
	}
	if guild, _ := z.view.Get(guildKey); guild.Found {
		z.treasury = string(guild.Value)
	}
	z.highestLag = max(z.highestLag, z.view.Lag())

	var batch ringkv.Batch
	for _, moved := range z.players {
		if err := moved.checkConsistency(); err != nil {
			return err
		}
		moved.stepCount++
		moved.stamina--
		batch.Reset()
		moved.encodeFields(func(key string, value []byte) { batch.Put(key, value) })
		z.writer.CommitAsync(&batch)
	}
	return nil
}

func (z *zone) takeReport() string {
	onlineCount := len(slices.Collect(z.view.Scan(presencePrefix)))
	report := fmt.Sprintf("%s: %d players, %d zones online, %d changes, guild treasury %s, highest lag %v",
		z.writer.Name(), len(z.players), onlineCount, z.changeCount, z.treasury, z.highestLag.Round(time.Millisecond))
	z.changeCount, z.highestLag = 0, 0
	return report
}
