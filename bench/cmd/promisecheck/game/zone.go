package game

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"

	"github.com/helmsgate/ringkv"
)

// commit writes both keys of a player. It acknowledges message, and sends payment to payee, unless those are nil.
type commit struct {
	address string
	player  *Player
	message *ringkv.Message
	payee   string
	payment *Transfer
}

// store is one of ringkv's interfaces. Its errors match the Go client's ErrNotOwner and ErrFenced.
type store interface {
	// openWriter is also called again after an error of takeMessages.
	openWriter() error
	// acquirePlayer returns the value of address.
	acquirePlayer(address string, isForced bool) ([]byte, error)
	releasePlayer(address string) error
	subscribeAddress(address string) error
	// takeMessages fails if the writer or all its subscriptions have ended.
	takeMessages() ([]ringkv.Message, error)
	// startCommit returns a function that never blocks.
	startCommit(c commit) (poll func() (isDone bool, err error))
	// loadPlayers scans the writer's keys or, unless adoptedName is empty, adopts that name's. It ends early if visit returns false.
	// If the interface lists only keys, it passes a nil value, and visit has to acquire the player.
	loadPlayers(adoptedName string, adoptedEpoch uint64, visit func(address string, value []byte) bool) error
	// isIncremental reports whether writes may run between the calls of visit.
	isIncremental() bool
	close()
}

type pendingCommit struct {
	commit
	entryIDs []string
	poll     func() (isDone bool, err error)
}

// zone is the game server of docs/messages.md: its memory runs ahead of its commits, and it drops a player after any failure.
type zone struct {
	store          store
	random         *rand.Rand
	isOpen         bool
	players        map[string]*Player
	pendingCommits []pendingCommit
	savedEntries   *os.File
}

func newZone(s store, random *rand.Rand) (*zone, error) {
	file, err := os.OpenFile(SavedEntriesFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return &zone{store: s, random: random, players: map[string]*Player{}, savedEntries: file}, err
}

func (z *zone) close() { z.store.close() }

// openWriter opens the zone's name and loads its players, unless that is done.
func (z *zone) openWriter(instructions Instructions) bool {
	if !z.isOpen {
		clear(z.players)
		z.isOpen = !isFailure("open", z.store.openWriter())
		// After a failed scan, logins load the remaining players.
		if z.isOpen {
			isFailure("scan", z.loadPlayers(instructions, "", 0))
		}
	}
	return z.isOpen
}

func (z *zone) followInstructions(instructions Instructions) bool {
	if !z.openWriter(instructions) || instructions.IsRescan && isFailure("rescan", z.loadPlayers(instructions, "", 0)) {
		return false
	}
	if instructions.AdoptedName != "" {
		// ErrFenced means that another zone has won.
		if err := z.loadPlayers(instructions, instructions.AdoptedName, instructions.AdoptedEpoch); isFailure("adopt", err) && !errors.Is(err, ringkv.ErrFenced) {
			return false
		}
	}
	if address := instructions.BannedAddress; address != "" {
		delete(z.players, address)
		// The acquisition settles the zone's earlier calls. After ErrNotOwner, another zone releases the player.
		if _, err := z.store.acquirePlayer(address, false); isFailure("acquire "+address, err) {
			return errors.Is(err, ringkv.ErrNotOwner)
		}
		return !isFailure("release "+address, z.store.releasePlayer(address))
	}
	return true
}

// loadPlayers stops early in one call of three.
func (z *zone) loadPlayers(instructions Instructions, adoptedName string, adoptedEpoch uint64) error {
	if !z.store.isIncremental() {
		clear(z.players)
	}
	remainingCount := 1 + z.random.IntN(3)*PlayerCount
	return z.store.loadPlayers(adoptedName, adoptedEpoch, func(address string, value []byte) bool {
		switch {
		case address == instructions.BannedAddress:
		case value == nil:
			z.logPlayerIn(address, false)
		default:
			z.servePlayer(address, value)
		}
		if z.store.isIncremental() {
			z.playTurn(instructions)
		}
		remainingCount--
		return remainingCount > 0
	})
}

func (z *zone) servePlayer(address string, value []byte) {
	delete(z.players, address)
	player := &Player{}
	if !isFailure("decode "+address, json.Unmarshal(value, player)) && !isFailure("subscribe "+address, z.store.subscribeAddress(address)) {
		z.players[address] = player
	}
}

func (z *zone) logPlayerIn(address string, isForced bool) {
	delete(z.players, address)
	value, err := z.store.acquirePlayer(address, isForced)
	if !errors.Is(err, ringkv.ErrNotOwner) && !isFailure("acquire "+address, err) {
		z.servePlayer(address, value)
	}
}

func (z *zone) runTick(instructions Instructions) {
	if !z.openWriter(instructions) {
		return
	}
	z.playTurn(instructions)
	address := FormatAddress(z.random.IntN(PlayerCount))
	switch isServed := z.players[address] != nil; {
	case address == instructions.BannedAddress:
	case instructions.IsDraining:
		// A player in memory may be lost. Without a commit, only an acquisition shows that.
		z.logPlayerIn(address, false)
	case !isServed:
		z.logPlayerIn(address, z.random.IntN(40) == 0)
	case z.random.IntN(6) == 0:
		delete(z.players, address)
		isFailure("release "+address, z.store.releasePlayer(address))
	}
}

// playTurn applies the messages that have arrived, and makes an offer.
func (z *zone) playTurn(instructions Instructions) {
	z.pollCommits()
	messages, err := z.store.takeMessages()
	if isFailure("receive", err) {
		z.isOpen = false
		return
	}
	for _, message := range messages {
		var transfer Transfer
		player := z.players[message.Address]
		if player == nil || isFailure("decode the message "+message.ID, json.Unmarshal(message.Body, &transfer)) {
			continue
		}
		player.Gold, player.Credits = player.Gold+transfer.Gold, append(player.Credits, Transfer{ID: transfer.ID, Gold: transfer.Gold})
		c := commit{address: message.Address, player: player, message: &message}
		if transfer.RefundAddress != "" && z.random.IntN(2) == 0 {
			c.payee, c.payment = transfer.RefundAddress, &Transfer{Gold: transfer.Gold}
		}
		z.startCommit(c, transfer.ID)
	}
	const maxPendingCommits = 32
	if !instructions.IsDraining && len(z.players) > 0 && len(z.pendingCommits) < maxPendingCommits && z.random.IntN(3) == 0 {
		address := slices.Sorted(maps.Keys(z.players))[z.random.IntN(len(z.players))]
		offer := &Transfer{Gold: 1 + z.random.IntN(9), RefundAddress: address}
		z.startCommit(commit{address: address, player: z.players[address], payee: FormatAddress(z.random.IntN(PlayerCount)), payment: offer})
	}
}

// startCommit debits the payment of c. entryIDs are the credits that c adds.
func (z *zone) startCommit(c commit, entryIDs ...string) {
	if c.payment != nil {
		// The ID is not seeded, since a restarted zone must not repeat it.
		c.payment.ID = strconv.FormatUint(rand.Uint64(), 36)
		c.player.Gold, c.player.Debits = c.player.Gold-c.payment.Gold, append(c.player.Debits, Transfer{ID: c.payment.ID, Gold: c.payment.Gold})
		entryIDs = append(entryIDs, c.payment.ID)
	}
	z.pendingCommits = append(z.pendingCommits, pendingCommit{c, entryIDs, z.store.startCommit(c)})
	z.pollCommits()
}

func (z *zone) pollCommits() {
	z.pendingCommits = slices.DeleteFunc(z.pendingCommits, func(p pendingCommit) bool {
		isDone, err := p.poll()
		if isFailure(fmt.Sprintf("commit %s %v", p.address, p.entryIDs), err) {
			if z.players[p.address] == p.player {
				delete(z.players, p.address)
			}
		} else if isDone {
			for _, id := range p.entryIDs {
				if _, err := fmt.Fprintln(z.savedEntries, p.address, id); err != nil {
					panic(err)
				}
			}
		}
		return isDone
	})
}
