package agent

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/agent/resp"
)

// redisVersion is the version reported to clients, which choose commands by it. It has
// RESP3 and CLIENT SETINFO.
const redisVersion = "7.2.0"

// settings holds the CONFIG parameters that clients ask for when they connect.
var settings = [][2]string{
	{"appendonly", "yes"},
	{"databases", "1"},
	{"replica-read-only", "yes"},
	{"save", ""},
	{"slave-read-only", "yes"},
	{"timeout", "0"},
}

func (c *connection) runAuth(arguments [][]byte) error {
	username := "default"
	if len(arguments) == 2 {
		username = string(arguments[0])
	} else if c.server.passwordHash == nil {
		return errors.New("AUTH <password> called without any password configured: the agent has no --password-file")
	}
	if err := c.authenticate(username, string(arguments[len(arguments)-1])); err != nil {
		return err
	}
	c.reply.WriteOK()
	return nil
}

// runHello implements HELLO [protocol [AUTH username password] [SETNAME name]].
func (c *connection) runHello(arguments [][]byte) error {
	isRESP3, name := c.reply.IsRESP3, c.name
	if len(arguments) > 0 {
		protocol := string(arguments[0])
		if protocol != "2" && protocol != "3" {
			return resp.CodedError("NOPROTO unsupported protocol version, expected 2 or 3")
		}
		isRESP3, arguments = protocol == "3", arguments[1:]
	}
	for len(arguments) > 0 {
		switch option := parseKeyword(arguments[0]); {
		case option == "AUTH" && len(arguments) >= 3:
			if err := c.authenticate(string(arguments[1]), string(arguments[2])); err != nil {
				return err
			}
			arguments = arguments[3:]
		case option == "SETNAME" && len(arguments) >= 2:
			name, arguments = string(arguments[1]), arguments[2:]
		default:
			return fmt.Errorf("%w in HELLO, expected AUTH username password or SETNAME name", errSyntax)
		}
	}
	if !c.access.isAuthenticated {
		return errNoAuth
	}
	if !isRESP3 && c.stream.Tracker != nil {
		return errors.New("CLIENT TRACKING is on, and needs RESP3")
	}
	c.reply.IsRESP3, c.output.IsRESP3, c.name = isRESP3, isRESP3, name
	c.writeHelloReply()
	return nil
}

func (c *connection) writeHelloReply() {
	protocol := int64(2)
	if c.reply.IsRESP3 {
		protocol = 3
	}
	c.reply.WriteMap(7)
	for _, text := range []string{"server", "ringkv", "version", redisVersion, "proto"} {
		c.reply.WriteString(text)
	}
	c.reply.WriteInteger(protocol)
	c.reply.WriteString("id")
	c.reply.WriteInteger(c.id)
	for _, text := range []string{"mode", "standalone", "role", "master", "modules"} {
		c.reply.WriteString(text)
	}
	c.reply.WriteArray(0)
}

func (c *connection) runPing(arguments [][]byte) error {
	switch {
	case len(arguments) == 0:
		c.reply.WriteStatus("PONG")
	case !c.stream.CanEncode(len(arguments[0])):
		c.stream.FinishPending()
		c.output.WriteBytes(arguments[0])
		c.stream.FlushIfFull()
	default:
		c.reply.WriteBytes(arguments[0])
	}
	return nil
}

func (c *connection) runSelect(arguments [][]byte) error {
	if string(arguments[0]) != "0" {
		return errors.New("DB index is out of range: ringkv has only database 0")
	}
	c.reply.WriteOK()
	return nil
}

func (c *connection) runClient(arguments [][]byte) error {
	switch subcommand := parseKeyword(arguments[0]); {
	case subcommand == "ID":
		c.reply.WriteInteger(c.id)
	case subcommand == "SETNAME" && len(arguments) == 2:
		c.name = string(arguments[1])
		c.reply.WriteOK()
	case subcommand == "GETNAME" && c.name == "":
		c.reply.WriteNull()
	case subcommand == "GETNAME":
		c.reply.WriteString(c.name)
	case subcommand == "TRACKING" && len(arguments) >= 2:
		return c.runTracking(arguments[1:])
	case subcommand == "SETINFO" && len(arguments) == 3, subcommand == "CACHING" && len(arguments) == 2:
		c.reply.WriteOK()
	default:
		return fmt.Errorf("unknown subcommand or wrong number of arguments for CLIENT %.32q", subcommand)
	}
	return nil
}

// runCommand refuses introspection, so that valkey-cli uses its built-in help.
func (c *connection) runCommand(arguments [][]byte) error {
	if len(arguments) > 0 {
		return fmt.Errorf("unknown subcommand COMMAND %.32q", arguments[0])
	}
	c.reply.WriteArray(0)
	return nil
}

func (c *connection) runConfig(arguments [][]byte) error {
	if parseKeyword(arguments[0]) != "GET" || len(arguments) < 2 {
		return errors.New("only CONFIG GET is supported: the agent's flags configure it")
	}
	matching := slices.DeleteFunc(slices.Clone(settings), func(setting [2]string) bool {
		return !slices.ContainsFunc(arguments[1:], func(pattern []byte) bool { return matchPattern(setting[0], strings.ToLower(string(pattern))) })
	})
	c.reply.WriteMap(len(matching))
	for _, setting := range matching {
		c.reply.WriteString(setting[0])
		c.reply.WriteString(setting[1])
	}
	return nil
}

func (c *connection) runModule(arguments [][]byte) error {
	if parseKeyword(arguments[0]) != "LIST" {
		return errors.New("only MODULE LIST is supported")
	}
	c.reply.WriteArray(0)
	return nil
}

// runInfo asks the cluster only if arguments name the section keyspace. Otherwise that has the last count of keys, if any.
func (c *connection) runInfo(arguments [][]byte) error {
	if slices.ContainsFunc(arguments, func(name []byte) bool { return parseKeyword(name) == "KEYSPACE" }) {
		c.stream.FinishPending()
		if _, err := c.countKeys(); err != nil {
			return err
		}
	}
	var text strings.Builder
	for _, section := range c.server.listInfoSections() {
		isSelected := len(arguments) == 0 || slices.ContainsFunc(arguments, func(name []byte) bool {
			return slices.Contains([]string{strings.ToUpper(section.name), "ALL", "DEFAULT", "EVERYTHING"}, parseKeyword(name))
		})
		if !isSelected {
			continue
		}
		fmt.Fprintf(&text, "# %s\r\n", section.name)
		for _, field := range section.fields {
			fmt.Fprintf(&text, "%s:%v\r\n", field.name, field.value)
		}
		text.WriteString("\r\n")
	}
	c.reply.WriteString(text.String())
	return nil
}

type infoSection struct {
	name   string
	fields []infoField
}

type infoField struct {
	name  string
	value any
}

func (s *server) listInfoSections() []infoSection {
	stats := s.client.Stats()
	missCount, evictionCount := s.cache.GetCounts()
	var keyspace []infoField
	if keyCount := s.keyCounter.lastCount.Load(); keyCount >= 0 {
		keyspace = []infoField{{"db0", fmt.Sprintf("keys=%d,expires=0,avg_ttl=0", keyCount)}}
	}
	return []infoSection{
		{"Server", []infoField{
			{"redis_version", redisVersion},
			{"redis_mode", "standalone"},
			{"server_name", "ringkv"},
			{"process_id", os.Getpid()},
			{"uptime_in_seconds", int64(time.Since(s.startedAt).Seconds())},
		}},
		{"Clients", []infoField{{"connected_clients", s.connections.GetCount()}, {"maxclients", s.config.MaxConnections}}},
		{"Memory", []infoField{{"used_memory", s.cache.GetUsedBytes() + s.budget.GetBufferBytes()}, {"maxmemory", s.config.MaxBytes}}},
		{"Persistence", []infoField{{"loading", 0}}},
		{"Stats", []infoField{{"keyspace_misses", missCount}, {"evicted_keys", evictionCount}}},
		{"Replication", []infoField{{"role", "master"}, {"connected_slaves", 0}}},
		{"Cluster", []infoField{{"cluster_enabled", 0}}},
		{"Keyspace", keyspace},
		{"Ringkv", []infoField{
			{"lag_microseconds", s.view.Lag().Microseconds()},
			{"ring_version", stats.RingVersion},
			{"connected_nodes", stats.ConnectedNodes},
			{"suspected_nodes", stats.SuspectedNodes},
			{"saved_writes", stats.SavedWrites},
			{"failed_writes", stats.FailedWrites},
			{"hedged_requests", stats.Hedges},
			{"pending_bytes", stats.PendingBytes},
		}},
	}
}
