package sim

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

const commandRetryDelay = 25 * millisecond

// operator sends commands as the command line does. No fault touches its process.
type operator struct {
	cluster *cluster
	process *simnet.Process
	// receiver, unless nil, gets every command.
	receiver *machine
	// lastProblem is the reason for the last repetition of a command.
	lastProblem string
}

func newOperator(c *cluster) *operator {
	return &operator{cluster: c, process: c.StartProcess("operator")}
}

// sendRequest passes the first reply to done, or nil if there is none.
func (o *operator) sendRequest(address string, request wire.Message, done func(reply wire.Message)) {
	timeout := 4 * o.cluster.settings.node.Controller.DemoteAfter
	eventloop.Call(o.process, o.process.Dial, address, request, timeout, func(reply wire.Message, _ error) { done(reply) })
}

func (o *operator) chooseReceiver() string {
	if o.receiver != nil {
		return o.receiver.advertisedAddress
	}
	return pickElement(o.cluster.random, o.cluster.listAdvertisedAddresses()...)
}

// repeatCommand sends command to random nodes until isFinal accepts a reply.
func (o *operator) repeatCommand(command wire.Command, isFinal func(*wire.CommandReply) bool) {
	o.repeatCommandFrom(o.chooseReceiver, command, isFinal)
}

// repeatCommandFrom takes the receiver of the next attempt from chooseReceiver.
func (o *operator) repeatCommandFrom(chooseReceiver func() string, command wire.Command, isFinal func(*wire.CommandReply) bool) {
	c := o.cluster
	if command.Action != wire.ActionStatus && c.random.IntN(4) == 0 {
		// A paused node, or a hedged attempt, delivers a duplicate whose reply nobody reads.
		o.process.After(drawDuration(c.random, 0, 8*c.settings.faultDuration), func() {
			o.sendRequest(chooseReceiver(), &command, func(wire.Message) {})
		})
	}
	address := chooseReceiver()
	o.sendRequest(address, &command, func(message wire.Message) {
		if reply, isReply := message.(*wire.CommandReply); isReply && reply.Token != (wire.CommandToken{}) {
			repeated, chooseNext := command, o.chooseReceiver
			if repeated.Token = reply.Token; command.Action == wire.ActionRecover {
				chooseNext = func() string { return address }
			}
			o.repeatCommandFrom(chooseNext, repeated, isFinal)
		} else if !isReply || !isFinal(reply) {
			o.process.After(commandRetryDelay, func() { o.repeatCommand(command, isFinal) })
		}
	})
}

// runCommand calls done when command is complete or has been rejected.
func (o *operator) runCommand(command wire.Command, done func(*wire.CommandReply)) {
	o.cluster.logf("command %s %s", command.Action, command.Address)
	o.repeatCommand(command, func(reply *wire.CommandReply) bool {
		if reply.Status == wire.StatusInvalid || reply.Status == wire.StatusOK && reply.IsDone {
			o.cluster.logf("command %s %s ended with status %d %s", command.Action, command.Address, reply.Status, reply.Message)
			done(reply)
			return true
		}
		o.lastProblem = fmt.Sprintf("%s %s: %s", command.Action, command.Address, reply.Message)
		return false
	})
}

// awaitHealth calls done once a status request sent after this call reports a healthy cluster.
func (o *operator) awaitHealth(done func()) {
	o.repeatCommand(wire.Command{Action: wire.ActionStatus}, func(reply *wire.CommandReply) bool {
		switch {
		case reply.Cluster == nil:
			o.lastProblem = reply.Message
		case !reply.Cluster.IsHealthy:
			o.lastProblem = fmt.Sprint(reply.Cluster.Problems)
		default:
			o.cluster.logf("status is healthy")
			done()
			return true
		}
		return false
	})
}
