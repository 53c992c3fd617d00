package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/helmsgate/ringkv"
)

// initialStamina is what every player's steps and stamina add up to.
const initialStamina = 1_000_000

// player is stored in two keys with one {tag}, which always change together.
type player struct {
	name               string
	stepCount, stamina int
}

func newPlayer(name string) *player { return &player{name: name, stamina: initialStamina} }

func getPlayerName(homeZone string, index int) string { return fmt.Sprintf("%s-%02d", homeZone, index) }

// parsePlayerName returns the tag of one of a player's keys.
func parsePlayerName(key string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(key, "player/{"), "}")
	return name
}

func (p *player) getStepsKey() string   { return "player/{" + p.name + "}/steps" }
func (p *player) getStaminaKey() string { return "player/{" + p.name + "}/stamina" }

// applyItem sets the field that item stores, unless the key is absent.
func (p *player) applyItem(item ringkv.Item) (err error) {
	switch {
	case !item.Found:
	case item.Key == p.getStepsKey():
		p.stepCount, err = strconv.Atoi(string(item.Value))
	default:
		p.stamina, err = strconv.Atoi(string(item.Value))
	}
	return err
}

// encodeFields passes each key and its value to write.
func (p *player) encodeFields(write func(key string, value []byte)) {
	write(p.getStepsKey(), []byte(strconv.Itoa(p.stepCount)))
	write(p.getStaminaKey(), []byte(strconv.Itoa(p.stamina)))
}

// checkConsistency fails for a player that was loaded from part of a commit.
func (p *player) checkConsistency() error {
	if p.stepCount+p.stamina != initialStamina {
		return fmt.Errorf("%s has %d steps and %d stamina, expected a sum of %d", p.name, p.stepCount, p.stamina, initialStamina)
	}
	return nil
}
