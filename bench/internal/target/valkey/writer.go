package valkey

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"

	"github.com/helmsgate/ringkv/bench/internal/target/sharded"
)

// confirmationPrefix starts the channel on which a writer receives its own batch numbers.
const confirmationPrefix = "\x00saved/"

// writer sends each batch to the primary as one transaction, and reads no reply. The
// transaction ends by publishing the batch's number, which the writer receives from a
// replica. With appendfsync always, the primary forwards a command after its fsync, and a
// replica delivers a message after its own. So that message means what WAITAOF 1 1 does,
// but it blocks no connection and needs no further round trip.
type writer struct {
	connection     net.Conn
	reader         *reader
	hasSubscribers bool
	channel        string
	sentCount      int64
	buffer         []byte
}

func (d *driver) DialWriter(ctx context.Context, endpoint sharded.Endpoint, config sharded.WriterConfig) (sharded.BatchWriter, error) {
	connection, err := endpoint.Dialer.DialContext(ctx, "tcp", d.getAddress(endpoint.Shard, endpoint.Node))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	w := &writer{connection: connection, hasSubscribers: config.HasSubscribers, channel: confirmationPrefix + strconv.FormatUint(rand.Uint64(), 36)}
	w.reader, _ = config.Reader.(*reader)
	// An earlier connection's unread transactions must not apply after this one's.
	w.buffer = appendCommand(w.buffer, "CLIENT", "REPLY", "OFF")
	w.buffer = appendCommand(w.buffer, "CLIENT", "KILL", "NAME", config.Name)
	w.buffer = appendCommand(w.buffer, "CLIENT", "SETNAME", config.Name)

	var savedCount int64
	w.reader.confirmationHandlers.Store(w.channel, func(message string) {
		savedCount++
		if message != strconv.FormatInt(savedCount, 10) {
			config.OnResult(fmt.Errorf("batch %s was confirmed, expected batch %d", message, savedCount))
			return
		}
		config.OnResult(nil)
	})
	return w, w.reader.Subscribe(ctx, []string{w.channel}, nil)
}

func appendArgument[T string | []byte](buffer []byte, argument T) []byte {
	buffer = strconv.AppendInt(append(buffer, '$'), int64(len(argument)), 10)
	return append(append(append(buffer, "\r\n"...), argument...), "\r\n"...)
}

func appendCommand(buffer []byte, arguments ...string) []byte {
	buffer = append(strconv.AppendInt(append(buffer, '*'), int64(len(arguments)), 10), "\r\n"...)
	for _, argument := range arguments {
		buffer = appendArgument(buffer, argument)
	}
	return buffer
}

func appendValueCommand(buffer []byte, name string, entry sharded.Entry) []byte {
	return appendArgument(appendArgument(appendArgument(append(buffer, "*3\r\n"...), name), entry.Key), entry.Value)
}

// Send publishes an empty message for a delete. A server that refuses a write aborts the
// whole transaction, so it confirms nothing.
func (w *writer) Send(_ context.Context, entries []sharded.Entry) error {
	buffer := appendCommand(w.buffer, "MULTI")
	for _, entry := range entries {
		if entry.Value == nil {
			buffer = appendCommand(buffer, "DEL", entry.Key)
		} else {
			buffer = appendValueCommand(buffer, "SET", entry)
		}
		if w.hasSubscribers {
			buffer = appendValueCommand(buffer, "PUBLISH", entry)
		}
	}
	w.sentCount++
	buffer = appendCommand(appendCommand(buffer, "PUBLISH", w.channel, strconv.FormatInt(w.sentCount, 10)), "EXEC")
	w.buffer = buffer[:0]
	_, err := w.connection.Write(buffer)
	return err
}

// Close leaves the connection to the end of DialWriter's context.
func (w *writer) Close() {
	w.reader.confirmationHandlers.Delete(w.channel)
	go w.reader.Unsubscribe(w.channel)
}
