package game

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"github.com/redis/go-redis/v9"
)

// redisClient is a stock Redis client.
type redisClient interface {
	// runCommands returns the reply of one command, or runs several as a transaction. For an agent, it adds a barrier from the same connection.
	runCommands(commands [][]string) (any, error)
}

var (
	//go:embed ioredis.js
	ioredisScript string
	//go:embed redis_py.py
	redisPyScript string
)

// newRedisClient leaves every option of an agent's client at its default.
func newRedisClient(kind, socketPath string) (redisClient, error) {
	if kind == KindC {
		// The connection stands for calls within one process, which are neither repeated nor cut off.
		options := &redis.Options{Network: "unix", Addr: socketPath, MaxRetries: -1, ReadTimeout: -1, PoolSize: 1}
		return libraryClient{goRedisClient{redis.NewClient(options)}}, nil
	}
	proxyPath, err := startProxy(socketPath)
	if err != nil {
		return nil, err
	}
	switch kind {
	case KindGoRedis:
		return goRedisClient{redis.NewClient(&redis.Options{Network: "unix", Addr: proxyPath})}, nil
	case KindIORedis:
		return startScript(exec.Command("node", "--eval", ioredisScript, proxyPath))
	case KindRedisPy:
		return startScript(exec.Command("/usr/bin/python3", "-c", redisPyScript, proxyPath))
	}
	return nil, fmt.Errorf("the kind of zone is %q, expected one of %v", kind, []string{KindGo, KindC, KindGoRedis, KindIORedis, KindRedisPy})
}

type goRedisClient struct{ client *redis.Client }

func (c goRedisClient) runCommands(commands [][]string) (any, error) {
	ctx := context.Background()
	convertArguments := func(command []string) (arguments []any) {
		for _, argument := range command {
			arguments = append(arguments, argument)
		}
		return arguments
	}
	if len(commands) == 1 {
		return c.client.Do(ctx, convertArguments(commands[0])...).Result()
	}
	connection := c.client.Conn()
	defer connection.Close()
	barrier, err := connection.Do(ctx, "RKV.BARRIER").Result()
	if err != nil {
		return nil, err
	}
	transaction := connection.TxPipeline()
	for _, command := range commands {
		transaction.Do(ctx, convertArguments(command)...)
	}
	transaction.Do(ctx, "RKV.AFTER", barrier)
	_, err = transaction.Exec(ctx)
	return nil, err
}

// libraryClient keeps transactions on the one connection that has library_host's writer, which TxPipeline does not.
type libraryClient struct{ goRedisClient }

func (c libraryClient) runCommands(commands [][]string) (reply any, err error) {
	if len(commands) > 1 {
		commands = slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
	}
	for command := range slices.Chunk(commands, 1) {
		if reply, err = c.goRedisClient.runCommands(command); err != nil {
			break
		}
	}
	return reply, err
}

// scriptClient exchanges a line of JSON for each call with a script, which ends with its input.
type scriptClient struct {
	encoder *json.Encoder
	decoder *json.Decoder
}

func startScript(command *exec.Cmd) (redisClient, error) {
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	command.Stderr = os.Stderr
	return scriptClient{json.NewEncoder(input), json.NewDecoder(output)}, errors.Join(inputError, outputError, command.Start())
}

func (c scriptClient) runCommands(commands [][]string) (any, error) {
	var response struct {
		Reply any
		Error *string
	}
	if err := errors.Join(c.encoder.Encode(commands), c.decoder.Decode(&response)); err != nil {
		// SIGTERM also reaches the script. Otherwise the run reports this exit.
		fmt.Fprintln(os.Stderr, "the script of the Redis client has ended:", err)
		os.Exit(2)
	}
	if response.Error != nil {
		return nil, errors.New(*response.Error)
	}
	return response.Reply, nil
}
