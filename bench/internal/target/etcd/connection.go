package etcd

import (
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target/sharded"
)

const windowBytes = 8 << 20

// dialNode uses gRPC directly: clientv3 runs a goroutine for each watch, and creates watches one at a time.
func dialNode(node *server.Process, dialer *net.Dialer) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+node.Addresses[0],
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1, MaxDelay: 20 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithInitialWindowSize(windowBytes), grpc.WithInitialConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
}

type writer struct {
	connection *grpc.ClientConn
	onResult   func(error)
	// fence fails a transaction of an earlier connection that a paused member forwards late.
	fence []*etcdserverpb.Compare
}

func (d *driver) DialWriter(ctx context.Context, endpoint sharded.Endpoint, config sharded.WriterConfig) (sharded.BatchWriter, error) {
	connection, err := dialNode(endpoint.Node, endpoint.Dialer)
	if err != nil {
		return nil, err
	}
	fenceKey := []byte("\x00fence/" + config.Name)
	response, err := etcdserverpb.NewKVClient(connection).Put(ctx, &etcdserverpb.PutRequest{Key: fenceKey})
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &writer{connection, config.OnResult, []*etcdserverpb.Compare{{
		Key: fenceKey, Target: etcdserverpb.Compare_MOD, Result: etcdserverpb.Compare_EQUAL,
		TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: response.Header.Revision},
	}}}, nil
}

// Send waits for the result, because concurrent transactions have no order.
func (w *writer) Send(ctx context.Context, entries []sharded.Entry) error {
	request := &etcdserverpb.TxnRequest{Compare: w.fence}
	for _, entry := range entries {
		operation := &etcdserverpb.RequestOp{}
		if key := []byte(entry.Key); entry.Value == nil {
			operation.Request = &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: key}}
		} else {
			operation.Request = &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: entry.Value}}
		}
		request.Success = append(request.Success, operation)
	}
	response, err := etcdserverpb.NewKVClient(w.connection).Txn(ctx, request)
	if err == nil && !response.Succeeded {
		err = errors.New("the writer's fence key has changed")
	}
	w.onResult(err)
	return err
}

func (w *writer) Close() { _ = w.connection.Close() }

type reader struct {
	connection *grpc.ClientConn
	done       chan struct{}

	// sendMutex guards stream.Send, watchIDs and lastWatchID.
	sendMutex   sync.Mutex
	stream      etcdserverpb.Watch_WatchClient
	watchIDs    map[string]int64
	lastWatchID int64

	// The server creates watches in order, so createdID covers all lower IDs.
	createdMutex   sync.Mutex
	createdID      int64
	createdChanged chan struct{}
}

func (d *driver) DialReader(ctx context.Context, endpoint sharded.Endpoint, apply func(sharded.Entry)) (sharded.Reader, error) {
	connection, err := dialNode(endpoint.Node, endpoint.Dialer)
	if err != nil {
		return nil, err
	}
	r := &reader{connection: connection, done: make(chan struct{}), watchIDs: map[string]int64{}, createdChanged: make(chan struct{})}
	// A member that is cut off from its leader ends the stream.
	ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
	if r.stream, err = etcdserverpb.NewWatchClient(connection).Watch(ctx); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	go r.receiveEvents(apply)
	return r, nil
}

func (r *reader) receiveEvents(apply func(sharded.Entry)) {
	defer close(r.done)
	for {
		response, err := r.stream.Recv()
		if err != nil {
			return
		}
		if response.Created {
			r.createdMutex.Lock()
			close(r.createdChanged)
			r.createdID, r.createdChanged = response.WatchId, make(chan struct{})
			r.createdMutex.Unlock()
		}
		for _, event := range response.Events {
			entry := sharded.Entry{Key: string(event.Kv.Key)}
			if event.Type == mvccpb.PUT {
				entry.Value = event.Kv.Value
			}
			apply(entry)
		}
	}
}

// getRangeEnd returns the first key after all keys under prefix, which ends in a slash.
func getRangeEnd(prefix string) []byte {
	end := []byte(prefix)
	end[len(end)-1]++
	return end
}

// createWatch requires sendMutex.
func (r *reader) createWatch(key string, rangeEnd []byte) error {
	if r.watchIDs[key] != 0 {
		return nil
	}
	r.lastWatchID++
	r.watchIDs[key] = r.lastWatchID
	return r.stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{Key: []byte(key), RangeEnd: rangeEnd, WatchId: r.lastWatchID},
	}})
}

func (r *reader) Subscribe(ctx context.Context, keys, prefixes []string) (err error) {
	r.sendMutex.Lock()
	for index := 0; index < len(keys) && err == nil; index++ {
		err = r.createWatch(keys[index], nil)
	}
	for _, prefix := range prefixes {
		err = errors.Join(err, r.createWatch(prefix, getRangeEnd(prefix)))
	}
	lastWatchID := r.lastWatchID
	r.sendMutex.Unlock()

	for err == nil {
		r.createdMutex.Lock()
		createdID, changed := r.createdID, r.createdChanged
		r.createdMutex.Unlock()
		if createdID >= lastWatchID {
			return nil
		}
		select {
		case <-changed:
		case <-r.done:
			err = errors.New("the watch stream has ended")
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (r *reader) Unsubscribe(key string) {
	r.sendMutex.Lock()
	defer r.sendMutex.Unlock()
	if watchID := r.watchIDs[key]; watchID != 0 {
		delete(r.watchIDs, key)
		// A failure ends the stream, which receiveEvents reports.
		_ = r.stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CancelRequest{
			CancelRequest: &etcdserverpb.WatchCancelRequest{WatchId: watchID},
		}})
	}
}

// Read is serializable: the member answers from its own state, without a round of Raft.
func (r *reader) Read(ctx context.Context, keys []string) ([]sharded.Entry, error) {
	request := &etcdserverpb.TxnRequest{}
	for _, key := range keys {
		request.Success = append(request.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{
			RequestRange: &etcdserverpb.RangeRequest{Key: []byte(key), Serializable: true},
		}})
	}
	response, err := etcdserverpb.NewKVClient(r.connection).Txn(ctx, request)
	if err != nil {
		return nil, err
	}
	entries := make([]sharded.Entry, len(keys))
	for index, result := range response.Responses {
		entries[index].Key = keys[index]
		if found := result.GetResponseRange().Kvs; len(found) > 0 {
			entries[index].Value = found[0].Value
		}
	}
	return entries, nil
}

func (r *reader) ReadPrefix(ctx context.Context, prefix string) (entries []sharded.Entry, err error) {
	request := &etcdserverpb.RangeRequest{Key: []byte(prefix), RangeEnd: getRangeEnd(prefix), Serializable: true}
	response, err := etcdserverpb.NewKVClient(r.connection).Range(ctx, request)
	for _, found := range response.GetKvs() {
		entries = append(entries, sharded.Entry{Key: string(found.Key), Value: found.Value})
	}
	return entries, err
}

func (r *reader) Done() <-chan struct{} { return r.done }

func (r *reader) Close() { _ = r.connection.Close() }
