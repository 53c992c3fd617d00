package listing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer/adoption"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Permissions restricts the caller of a scan or an adoption. The zero value permits everything.
type Permissions struct {
	// CheckName and CheckKey, unless nil, return an ErrDenied for a writer name or a key that the caller may not use.
	CheckName, CheckKey func(string) error
	// WriterPatterns is sent as wire.Command.WriterPatterns.
	WriterPatterns [][]string
}

// CheckKeys returns the error of the first of keys that p denies.
func (p Permissions) CheckKeys(keys []string) error {
	for index := 0; p.CheckKey != nil && index < len(keys); index++ {
		if err := p.CheckKey(keys[index]); err != nil {
			return err
		}
	}
	return nil
}

// checkNames returns the error of the first name of owners that p denies.
func (p Permissions) checkNames(owners []record.Writer) error {
	for index := 0; p.CheckName != nil && index < len(owners); index++ {
		if err := p.CheckName(owners[index].Name); err != nil {
			return err
		}
	}
	return nil
}

// Adopt asks the controller for the keys of target, and fails with ErrFenced if they are another's. It then
// calls done with those that still name their old owner, as ListKeys does. Submit a KindResume for each.
// An error matches ErrOutcomeUnknown unless the call has no effect. done may be called before Adopt returns.
func (s *Lister) Adopt(target record.Writer, permissions Permissions, timeout time.Duration, done func(keys []string, err error)) (cancel func(cause error)) {
	var cancelStep func(error)
	cancelStep = s.adoptions.Decide(target, permissions.WriterPatterns, func(owners []record.Writer, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if err := permissions.checkNames(owners); err != nil {
			done(nil, outcome.MarkUnknown(err))
			return
		}
		selection := keySelection{owners: owners, spans: allSlots}
		cancelStep = s.listSelection(selection, timeout, func(keys []string, err error) { done(keys, outcome.MarkUnknown(err)) })
	})
	return func(cause error) { cancelStep(cause) }
}

// CheckAdoption fails with ErrDenied if the adoption of target would take a name or a key that permissions denies.
// It has no effect, and so every error is definite. A check of keys needs a quorum of every range.
func (s *Lister) CheckAdoption(target record.Writer, permissions Permissions, timeout time.Duration, done func(error)) (cancel func(cause error)) {
	if err := permissions.checkNames([]record.Writer{target}); err != nil {
		done(err)
		return func(error) {}
	}
	var cancelStep func(error)
	query := wire.Command{Action: wire.ActionWatchWriters, Name: target.Name, NeedsAdoptions: true}
	timer := s.config.Session.AfterTimeout(timeout, func() {
		cancelStep(s.config.Session.Explain(fmt.Errorf("%w: the controller has not answered within %v", session.ErrUnavailable, timeout)))
	})
	cancelStep = s.epoch.RunCommand(query, func(reply *wire.CommandReply, err error) {
		if timer.Stop(); err != nil {
			done(err)
			return
		}
		index := slices.IndexFunc(reply.Events, func(event wire.WriterEvent) bool { return event.Name == target.Name })
		if index < 0 || reply.Events[index].Epoch != target.Epoch || reply.Events[index].State == wire.WriterAdopted {
			// The controller refuses the adoption, or has decided it already.
			done(nil)
			return
		}
		owners := append(adoption.ListOwnersAdoptedBy(reply.Adoptions, target.Name), target)
		if err := permissions.checkNames(owners); err != nil || permissions.CheckKey == nil {
			done(err)
			return
		}
		cancelStep = s.startListing(keySelection{owners: owners, spans: allSlots, unfenced: target}, timeout, func(page []string) {
			if err := permissions.CheckKeys(page); err != nil {
				cancelStep(err)
			}
		}, func(err error) {
			if missing, isMissing := errors.AsType[*MissingRangesError](err); isMissing {
				err = fmt.Errorf("%w: the credential's key prefixes cannot be checked: %s", session.ErrUnavailable, missing.Error())
			}
			done(err)
		})
	})
	return func(cause error) { cancelStep(cause) }
}
