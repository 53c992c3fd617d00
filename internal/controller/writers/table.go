package writers

import (
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Table is the replicated state of the writer names. Its exported fields are stored, and only its methods change them.
type Table struct {
	LastWriterEpoch uint64 `json:"LastWriterEpoch"`
	// LastUntrackedEpoch is the last one issued before FormatVersion was set. Until then Writers also evicted open names.
	LastUntrackedEpoch uint64 `json:"LastUntrackedEpoch,omitempty"`
	// Writers is for listing, retirement and conditional opens. New epochs do not depend on it.
	Writers     Entries `json:"Writers"`
	WriterBytes int     `json:"WriterBytes"`
	// WriterChangeCount is the last Entry.ChangeNumber. writerIndex is nil before getWriterIndex.
	WriterChangeCount uint64 `json:"WriterChangeCount,omitempty"`
	writerIndex       *writerIndex
	// RecentOpens holds the last opens that got an epoch, oldest first.
	RecentOpens []RecentOpen     `json:"RecentOpens,omitempty"`
	Adoptions   record.Adoptions `json:"Adoptions,omitempty"`
	Standby     Standby          `json:"Standby,omitzero"`
	Skips       Skips            `json:"Skips,omitzero"`

	// formatVersion, recovery and standby are set by Configure and ConfigureStandby.
	formatVersion uint8
	recovery      ring.Recovery
	standby       ring.Standby
}

// Change is the part of a Raft entry that concerns the Table.
type Change struct {
	Writer   *OpenChange     `json:"Writer,omitempty"`
	Adoption *AdoptionChange `json:"Adoption,omitempty"`
	// EndedWriters were closed if they have no lease. Otherwise the lease has lapsed or, from format version 3, EndCause decides.
	EndedWriters []Identity `json:"EndedWriters,omitempty"`
	EndCause     EpochEnd   `json:"EndCause,omitempty"`
	// ConfirmedOpen is an epoch whose OpenWriter is certain to succeed.
	ConfirmedOpen *Identity `json:"ConfirmedOpen,omitempty"`
	// ConfirmedFences are stored by a quorum of every range.
	ConfirmedFences []Identity        `json:"ConfirmedFences,omitempty"`
	Restoration     *LeaseRestoration `json:"Restoration,omitempty"`
	// UnusedAdoptions has the name and last epoch of adoptions that cover no record of any voter.
	UnusedAdoptions []Identity     `json:"UnusedAdoptions,omitempty"`
	Standby         *StandbyChange `json:"Standby,omitempty"`
	Skip            *SkipChange    `json:"Skip,omitempty"`
	Batch           *ChangeBatch   `json:"Batch,omitempty"`
}

// ListNames returns the names whose entries c, which is applied, may have altered.
func (c *Change) ListNames() []string { return c.appendNames(nil) }

func (c *Change) appendNames(names []string) []string {
	if c.Batch != nil {
		names = c.Batch.appendNames(names)
	}
	if c.Writer != nil {
		names = append(names, c.Writer.Name)
	}
	if c.Adoption != nil {
		names = append(names, c.Adoption.Target.Name)
	}
	if c.ConfirmedOpen != nil {
		names = append(names, c.ConfirmedOpen.Name)
	}
	if c.Restoration != nil {
		names = append(names, c.Restoration.Writer.Name)
	}
	if c.Standby != nil && c.Standby.Update != nil {
		names = slices.Concat(names, c.Standby.Update.OwnerNames, c.Standby.Update.RetiredNames)
	} else if c.Standby != nil {
		names = append(names, record.StandbyWriterName)
	}
	for _, writer := range slices.Concat(c.EndedWriters, c.ConfirmedFences) {
		names = append(names, writer.Name)
	}
	return names
}

// NewTable returns an empty Table.
func NewTable() Table { return Table{Writers: newEntries()} }

// Configure sets the format in effect and the ring's last recovery, on which the rules depend.
func (t *Table) Configure(formatVersion uint8, recovery ring.Recovery) {
	t.formatVersion, t.recovery = formatVersion, recovery
}

// ConfigureStandby sets the ring's standby state, on which the rules depend too.
func (t *Table) ConfigureStandby(standby ring.Standby) { t.standby = standby }

// Clone returns a copy that later changes do not alter. No change modifies the elements of a slice.
func (t *Table) Clone() Table {
	copied := *t
	copied.Writers, copied.writerIndex = t.Writers.clone(), nil
	return copied
}

// ApplyChange returns the result for the proposer.
func (t *Table) ApplyChange(change *Change) wire.CommandReply {
	if change.Batch != nil {
		t.applyBatch(change.Batch)
	}
	for _, writer := range change.EndedWriters {
		if t.formatVersion >= wire.FormatVersion3 {
			t.applyEpochEnd(writer, change.EndCause)
		} else {
			t.applyEpochEnd(writer, endByLapse)
		}
	}
	if change.ConfirmedOpen != nil {
		t.applyConfirmedOpen(*change.ConfirmedOpen)
	}
	for _, fence := range change.ConfirmedFences {
		t.applyConfirmedFence(fence)
	}
	if len(change.UnusedAdoptions) > 0 {
		t.removeAdoptions(change.UnusedAdoptions)
	}
	if change.Restoration != nil {
		t.applyLeaseRestoration(change.Restoration)
	}
	if change.Standby != nil {
		return t.applyStandbyChange(change.Standby)
	}
	if change.Skip != nil {
		return t.applySkip(change.Skip)
	}
	if change.Adoption != nil {
		return t.applyAdoption(change.Adoption)
	}
	if change.Writer != nil {
		return t.applyWriterOpen(change.Writer)
	}
	return wire.CommandReply{IsDone: true}
}

// RaiseFormatVersion makes the replicas' tables equal when they leave format version 2. A snapshot of that
// version drops UnfencedEpoch, on which eviction depends from version 3 on.
func (t *Table) RaiseFormatVersion(previous, version uint8) {
	if previous < wire.FormatVersion3 {
		t.LastUntrackedEpoch = t.LastWriterEpoch
		for name, current := range t.Writers.All() {
			current.UnfencedEpoch = 0
			t.Writers.Set(name, current)
		}
	}
	if previous < wire.FormatVersion5 {
		t.resetChangeNumbers()
	}
	t.formatVersion = version
}

// namedEntry is an element of the writer table in a snapshot of format version 5.
type namedEntry struct {
	Name  string
	Entry Entry
}

// EncodeEntries writes Writers as a gob, which is a third of the size of its JSON.
func (t *Table) EncodeEntries(output io.Writer) error {
	entries := make([]namedEntry, 0, t.Writers.Len())
	for name, current := range t.Writers.All() {
		entries = append(entries, namedEntry{name, current})
	}
	return gob.NewEncoder(output).Encode(entries)
}

// DecodeEntries adds the result of EncodeEntries to Writers.
func (t *Table) DecodeEntries(input io.Reader) error {
	var entries []namedEntry
	if err := gob.NewDecoder(input).Decode(&entries); err != nil {
		return fmt.Errorf("decode the writer table: %w", err)
	}
	t.Writers = newEntries()
	for _, named := range entries {
		t.Writers.Set(named.Name, named.Entry)
	}
	return nil
}

// countJSONBytes returns the stored size of a name or of adoptions, whose encoding cannot fail.
func countJSONBytes(value any) int {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("writers: encode %T: %v", value, err))
	}
	return len(data)
}
