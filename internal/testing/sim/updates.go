package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/client/conditional"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// updateChain runs conditional writes of one key beside the workload, and owners that take the key and give it back.
// Each write stores its own number and the one that it replaces. So every value that anyone sees is a link
// of one chain: a call that is applied twice has two predecessors, and a lost update gives a value two successors.
type updateChain struct {
	cluster *cluster
	key     string
	clients map[*client]*conditional.Client
	// The zones of exchange are the owners. One that isWriting takes the key no second time.
	exchange  *messageExchange
	isWriting map[*zone]bool
	// One in deleteShare calls deletes the key, as many give it a TTL, and one in ownerShare is an owner's.
	deleteShare, ownerShare int
	lastNumber              int
	// Zero stands for an absent key, and so has any number of successors.
	predecessors, successors map[int]int
	isRefused                map[int]bool
	// lastVersion is the highest that a call has returned.
	lastVersion record.Version
	isStopped   bool
	violation   error
}

func startUpdateChain(exchange *messageExchange) *updateChain {
	c := exchange.cluster
	u := &updateChain{
		cluster: c, key: "u/" + c.settings.keys[0][2:], deleteShare: pickElement(c.random, 3, 10, 1000), ownerShare: pickElement(c.random, 4, 16, 1000),
		exchange: exchange, isWriting: map[*zone]bool{},
		clients: map[*client]*conditional.Client{}, predecessors: map[int]int{}, successors: map[int]int{}, isRefused: map[int]bool{},
	}
	u.runStep()
	return u
}

func (u *updateChain) fail(format string, arguments ...any) {
	if u.violation == nil {
		u.violation = fmt.Errorf("conditional writes of %q at %v: %s", u.key, u.cluster.Now(), fmt.Sprintf(format, arguments...))
	}
}

func (u *updateChain) runStep() {
	c := u.cluster
	if u.isStopped {
		return
	}
	switch cl := pickElement(c.random, c.listClients()...); {
	case !cl.isActive() || cl.openCount >= 2*maxOpenCalls:
	case c.random.IntN(u.ownerShare) == 0:
		u.writeAsOwner(pickElement(c.random, u.exchange.zones...))
	default:
		u.startCall(cl)
	}
	c.After(drawDuration(c.random, 0, c.settings.operationInterval*pickElement[time.Duration](c.random, 1, 2, 2, 2, 12)), u.runStep)
}

func parseLink(value []byte) (number, predecessor int) {
	_, _ = fmt.Sscan(string(value), &number, &predecessor) // An absent key leaves both zero.
	return number, predecessor
}

func formatLink(number int, replaced []byte) []byte {
	predecessor, _ := parseLink(replaced)
	return fmt.Append(nil, number, predecessor)
}

// observeValue follows a value that a call has reported as saved.
func (u *updateChain) observeValue(value []byte) {
	if number, predecessor := parseLink(value); number != 0 {
		u.addLink(number, predecessor)
	} else if len(value) > 0 {
		u.fail("value %q is no link", value)
	}
}

func (u *updateChain) addLink(number, predecessor int) {
	if known, exists := u.predecessors[number]; exists && known != predecessor {
		u.fail("call %d was applied twice, after %d and after %d", number, known, predecessor)
	}
	if known := u.successors[predecessor]; predecessor != 0 && known != 0 && known != number {
		u.fail("both call %d and call %d have replaced %d", known, number, predecessor)
	}
	if u.isRefused[number] || u.isRefused[predecessor] {
		u.fail("call %d has replaced %d, although one has failed definitely", number, predecessor)
	}
	u.predecessors[number], u.successors[predecessor] = predecessor, number
}

func (cl *client) newConditionalClient() *conditional.Client {
	return conditional.NewClient(conditional.Config{Loop: cl.process, Session: cl.session, Dispatcher: cl.dispatcher})
}

var errDeclined = errors.New("declined")

func (u *updateChain) startCall(cl *client) {
	c := u.cluster
	u.lastNumber++
	number, startVersion, isDelete := u.lastNumber, u.lastVersion, c.random.IntN(u.deleteShare) == 0
	call := &conditional.Call{Key: u.key, Decide: func(current view.Item, respond func(conditional.Change, error)) {
		change, err := conditional.Change{}, pickElement(c.random, nil, nil, nil, nil, errDeclined)
		if !isDelete {
			change.Value, change.KeepsTTL = formatLink(number, current.Value), true
		}
		if !isDelete && c.random.IntN(u.deleteShare) == 0 {
			change.TTL, change.KeepsTTL = drawDuration(c.random, millisecond, c.settings.faultDuration), false
		}
		if c.random.IntN(2) == 0 {
			respond(change, err)
		} else {
			cl.process.After(drawDuration(c.random, 0, millisecond), func() { respond(change, err) })
		}
	}}
	if c.random.IntN(4) == 0 {
		call, isDelete = conditional.NewCreate(u.key, conditional.Change{Value: formatLink(number, nil)}, nil), false
	}
	call.Done = func(result conditional.Result) {
		cl.openCount--
		c.logf("%s ends update %d: %+v", cl.address, number, result)
		u.finishCall(number, isDelete, startVersion, result)
	}
	cl.openCount++
	c.logf("%s starts update %d", cl.address, number)
	if u.clients[cl] == nil {
		u.clients[cl] = cl.newConditionalClient()
	}
	u.clients[cl].Submit(call)
	if timeout := pickElement(c.random, 0, c.drawTimeout()); timeout > 0 {
		cl.process.After(timeout, func() { u.clients[cl].Cancel(call, session.ErrUnavailable) })
	}
}

func (u *updateChain) finishCall(number int, isDelete bool, startVersion record.Version, result conditional.Result) {
	if errors.Is(result.Err, writer.ErrOutcomeUnknown) {
		return
	}
	u.observeValue(result.Previous.Value)
	if replaced := result.Previous.Version; !replaced.IsZero() && replaced.Compare(startVersion) < 0 {
		u.fail("call %d has read version %v, after another has returned %v", number, replaced, startVersion)
	}
	if result.Current.Version.Compare(u.lastVersion) > 0 {
		u.lastVersion = result.Current.Version
	}
	replacedNumber, _ := parseLink(result.Previous.Value)
	_, isSeen := u.predecessors[number]
	switch {
	case result.Err != nil && (isSeen || u.successors[number] != 0):
		u.fail("call %d was applied, and has failed with: %v", number, result.Err)
	case result.Err != nil:
		u.isRefused[number] = true
	case result.Previous.Owner != "":
		u.fail("call %d has replaced a value of %q", number, result.Previous.Owner)
	case isDelete:
		u.addLink(number, replacedNumber)
	default:
		u.cluster.counts[ConditionalWrites]++
		u.observeValue(result.Current.Value)
	}
}

// writeAsOwner acquires the key, and releases it with or without a new link. A commit also makes it transactional.
func (u *updateChain) writeAsOwner(z *zone) {
	c, cl, owner := u.cluster, z.client, z.owner
	if owner == nil || u.isWriting[z] || cl.process.IsCrashed() || !cl.isActive() {
		return
	}
	cl.openCount, u.isWriting[z] = cl.openCount+1, true
	finish := func([]writer.Result) { cl.openCount, u.isWriting[z] = cl.openCount-1, false }
	c.submitMembers(owner, []writer.Operation{{Kind: writer.KindAcquire, Key: u.key, Mode: record.AcquireForce}}, func(results []writer.Result) {
		if results[0].Err != nil {
			finish(nil)
			return
		}
		acquired := results[0].Acquired
		value, err := record.DecompressValue(acquired.Header, acquired.Value)
		if err != nil {
			c.fail(err)
		}
		u.observeValue(value)
		u.lastNumber++
		members := []writer.Operation{pickElement(c.random,
			writer.Operation{Kind: writer.KindReleaseKeepingValue, Key: u.key},
			writer.Operation{Kind: writer.KindRelease, Key: u.key, Value: formatLink(u.lastNumber, value)})}
		if c.random.IntN(3) == 0 {
			members = append(members, writer.Operation{Kind: writer.KindDelete, Key: fmt.Sprint(u.key, "/", u.lastNumber)})
		}
		cl.process.Defer(func() { c.submitMembers(owner, members, finish) })
	})
}

// checkFinalValue follows the convergence.
func (u *updateChain) checkFinalValue() {
	c := u.cluster
	if c.err != nil || c.isRecovered(u.key) {
		return
	}
	reader, isRead := c.startWriter("chain"), false
	if c.err != nil {
		return
	}
	c.submitMembers(reader.writer, []writer.Operation{{Kind: writer.KindAcquire, Key: u.key, Mode: record.AcquireForce}}, func(results []writer.Result) {
		if isRead = true; results[0].Err != nil {
			c.fail(results[0].Err)
			return
		}
		value, _ := record.DecompressValue(results[0].Acquired.Header, results[0].Acquired.Value)
		u.observeValue(value)
		if number, _ := parseLink(value); u.successors[number] != 0 && number != 0 {
			u.fail("the final value %q has been replaced by call %d", value, u.successors[number])
		}
	})
	if c.waitUntil("the final link", func() bool { return isRead }); u.violation != nil {
		c.fail(u.violation)
	}
}
