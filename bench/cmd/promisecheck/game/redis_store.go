package game

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/helmsgate/ringkv"
)

// redisStore uses the commands of docs/agent.md: through an agent with --writer, or through library_host, which maps them to the C library.
type redisStore struct {
	Config
	client redisClient
	cursor string
}

func newRedisStore(config Config) (*redisStore, error) {
	client, err := newRedisClient(config.Kind, config.SocketPath)
	return &redisStore{Config: config, client: client}, err
}

// runCommands wraps the Go client's error for a reply that the zone handles.
func (s *redisStore) runCommands(commands ...[]string) (any, error) {
	reply, err := s.client.runCommands(commands)
	if err != nil {
		word, _, _ := strings.Cut(err.Error(), " ")
		if sentinel := map[string]error{"NOTOWNER": ringkv.ErrNotOwner, "FENCED": ringkv.ErrFenced}[word]; sentinel != nil {
			return nil, fmt.Errorf("%w: %w", sentinel, err)
		}
	}
	return reply, err
}

func (s *redisStore) runCommand(arguments ...string) (any, error) { return s.runCommands(arguments) }

func (s *redisStore) openWriter() error {
	if s.Kind == KindC {
		if _, err := s.runCommand("RKV.OPEN", s.WriterName, "LEASE", strconv.FormatInt(leaseDuration.Milliseconds(), 10)); err != nil {
			return err
		}
	}
	s.cursor = "0"
	_, err := s.takeMessages()
	return err
}

func (s *redisStore) acquirePlayer(address string, isForced bool) ([]byte, error) {
	arguments := append([]string{"RKV.MACQUIRE"}, ListPlayerKeys(address)...)
	if isForced {
		arguments = append(arguments, "FORCE")
	}
	reply, err := s.runCommand(arguments...)
	if err != nil {
		return nil, err
	}
	value, _ := reply.([]any)[0].([]any)[0].(string)
	return []byte(value), nil
}

func (s *redisStore) releasePlayer(address string) error {
	_, err := s.runCommands([]string{"RKV.RELEASE", address}, []string{"RKV.RELEASE", address + boostSuffix})
	return err
}

func (s *redisStore) subscribeAddress(address string) error {
	_, err := s.runCommand("RKV.SUBSCRIBE", address)
	return err
}

func (s *redisStore) takeMessages() (messages []ringkv.Message, err error) {
	reply, err := s.runCommand("RKV.RECEIVE", s.cursor)
	if err != nil {
		return nil, err
	}
	s.cursor = reply.([]any)[0].(string)
	for _, element := range reply.([]any)[1].([]any) {
		fields := element.([]any)
		messages = append(messages, ringkv.Message{Address: fields[0].(string), ID: fields[1].(string), Body: []byte(fields[2].(string))})
	}
	return messages, nil
}

func (s *redisStore) startCommit(c commit) func() (bool, error) {
	value, boost := c.player.EncodeValues()
	commands := [][]string{
		{"SET", c.address, string(value)},
		{"SET", c.address + boostSuffix, string(boost), "PX", strconv.FormatInt(LongTTL.Milliseconds(), 10)},
	}
	if c.message != nil {
		commands = append(commands, []string{"RKV.ACK", c.address, c.message.ID})
	}
	if c.payment != nil {
		commands = append(commands, []string{"RKV.SEND", c.payee, c.payment.ID, string(encodeJSON(c.payment))})
	}
	_, err := s.runCommands(commands...)
	return func() (bool, error) { return true, err }
}

func (s *redisStore) loadPlayers(adoptedName string, adoptedEpoch uint64, visit func(string, []byte) bool) error {
	elements, err := s.listKeys(adoptedName, adoptedEpoch)
	for _, element := range elements {
		key, _ := element.(string)
		var value []byte
		// library_host lists items, as the C library does.
		if fields, isItem := element.([]any); isItem {
			text, _ := fields[1].(string)
			key, value = fields[0].(string), []byte(text)
		}
		if isAddress(key) && !visit(key, value) {
			break
		}
	}
	return err
}

func (s *redisStore) listKeys(adoptedName string, adoptedEpoch uint64) (elements []any, err error) {
	if adoptedName != "" {
		reply, err := s.runCommand("RKV.ADOPT", adoptedName, strconv.FormatUint(adoptedEpoch, 10))
		elements, _ = reply.([]any)
		return elements, err
	}
	for cursor := "0"; ; {
		reply, err := s.runCommand("RKV.OWNED", cursor, "MATCH", PlayerPrefix+"*")
		if err != nil {
			return elements, err
		}
		if cursor, elements = reply.([]any)[0].(string), append(elements, reply.([]any)[1].([]any)...); cursor == "0" {
			return elements, nil
		}
	}
}

func (s *redisStore) isIncremental() bool { return false }

func (s *redisStore) close() {}
