package simnet

import (
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// overwriteBorrowed destroys the parts of a handled message that a real connection would reuse.
func overwriteBorrowed(message wire.Message) {
	switch handled := wire.Unwrap(message).(type) {
	case *wire.Write:
		invariant.Overwrite(handled.Record.Value)
		*handled = wire.Write{}
	case *wire.Exchange:
		for index := range handled.Proposals {
			// A staged proposal arrives without a value. Its handler lends it a buffer, which may have another user by now.
			if proposal := &handled.Proposals[index]; proposal.StageID == 0 {
				invariant.Overwrite(proposal.Record.Value)
			}
		}
		clear(handled.Proposals)
		clear(handled.Votes)
		*handled = wire.Exchange{}
	case *wire.StagedValue:
		invariant.Overwrite(handled.Value)
	case *wire.TransferReply:
		for index := range handled.Records {
			invariant.Overwrite(handled.Records[index].Value)
		}
		clear(handled.Records)
	}
}
