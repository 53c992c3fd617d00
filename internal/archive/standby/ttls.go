package standby

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/follower"
)

// restartTTLs ends the stream of a promotion with the keys that have a TTL at the last cut. A standby's deadlines have run since it saved
// each key, also while the primary was down. The pages change no value, so the standby stays at that cut if the promotion is interrupted.
func (s *stream) restartTTLs(source *archive.Archive, logger *slog.Logger) error {
	if err := s.waitForSavedPages(); err != nil {
		return err
	}
	logger.Info("the standby has its last cut, and restarts the TTLs from there; --skip-archive would omit only this step", "cut", s.appliedSequence)
	err := s.readExpiringKeys(source)
	if errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrNoRestorePoint) {
		logger.Warn("the archive lacks a part of the last cut, so TTLs may include the time since that cut", "cut", s.appliedSequence, "error", err)
	} else if err != nil {
		return fmt.Errorf("read the TTLs of cut %d: %w; --skip-archive promotes at that cut, and counts the time since against them", s.appliedSequence, err)
	}
	return nil
}

func (s *stream) readExpiringKeys(source *archive.Archive) error {
	state, err := source.OpenStateAtCursor(s.ctx, s.appliedCursor)
	if err != nil {
		return err
	}
	cut := convertCut(s.appliedSequence, state.GetCut(), state.GetWriters())
	var entries []follower.Entry
	pageBytes := 0
	sendPage := func() {
		sendResult(s.ctx, s.pages, &follower.Page{Cut: cut, Entries: entries, StartCursor: s.appliedCursor}, nil)
		entries, pageBytes = nil, 0
	}
	for entry, err := range state.Scan(s.ctx, archive.Selection{RequiresTTL: true}) {
		if err != nil {
			return err
		}
		if entry.IsEphemeral {
			continue
		}
		if entries, pageBytes = append(entries, convertEntry(&entry)), pageBytes+getPageBytes(&entry); pageBytes >= targetPageBytes {
			sendPage()
		}
	}
	if len(entries) > 0 {
		sendPage()
	}
	return s.ctx.Err()
}
