package main

import (
	"context"
	"encoding/json"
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

type player struct {
	StepCount int `json:"step_count"`
}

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

func getPlayerKey(homeZone string, index int) string {
	return fmt.Sprintf("player/%s-%02d", homeZone, index)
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
		if err := z.acquirePlayer(ctx, getPlayerKey(name, index)); err != nil {
			return err
		}
	}
	// The cluster deletes this key when the zone closes, is fenced or loses its lease.
	_, err = z.writer.Put(ctx, presencePrefix+name, nil, ringkv.Ephemeral())
	return err
}

func (z *zone) acquirePlayer(ctx context.Context, key string) error {
	item, err := z.writer.Acquire(ctx, key)
	if err != nil {
		return err
	}
	return z.addPlayer(item)
}

func (z *zone) addPlayer(item ringkv.Item) error {
	key := item.Key
	z.players[key] = &player{}
	if !item.Found {
		return nil
	}
	return json.Unmarshal(item.Value, z.players[key])
}

func (z *zone) releasePlayer(ctx context.Context, key string) (*player, error) {
	released := z.players[key]
	delete(z.players, key)
	value, err := json.Marshal(released)
	if err != nil {
		return nil, err
	}
	_, err = z.writer.Release(ctx, key, value)
	return released, err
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

	for key, moved := range z.players {
		moved.StepCount++
		value, err := json.Marshal(moved)
		if err != nil {
			return err
		}
		z.writer.PutAsync(key, value)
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
