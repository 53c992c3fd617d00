package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

const testRetention = time.Minute

// saveWrite adds an acknowledged write in the next generation.
func (b *builder) saveWrite(writer record.Writer, kind Kind, value string) *Write {
	return b.addWrite(writer, kind, value, uint64(len(b.Writes))+1)
}

func (b *builder) refuseWrite(writer record.Writer, refusal Refusal) *Write {
	write := b.addWrite(writer, Put, fmt.Sprint("refused at ", b.now), 0)
	write.Outcome, write.Refusal = Refused, refusal
	return write
}

// displaceKey passes the key through ownerCount other names, of which the last deletes it.
func (b *builder) displaceKey(ownerCount int) {
	var nextOwner record.Writer
	for index := range ownerCount {
		nextOwner = record.Writer{Name: fmt.Sprint("buyer-", index), Epoch: 1}
		b.saveWrite(nextOwner, Force, "x")
	}
	b.saveWrite(nextOwner, Delete, "")
}

// addExpiry gives the first write a TTL that may have passed.
func (b *builder) addExpiry() {
	expiry := b.addWrite(record.Writer{Name: "expiry"}, Delete, "", 0)
	expiry.Expired, expiry.End = b.Writes[0], Never
}

// Each case continues a history in which zoneA has saved "x".
var formerOwnerCases = map[string]struct {
	build    func(b *builder)
	expected error
}{
	"former owner is refused":       {func(b *builder) { b.displaceKey(1); b.refuseWrite(zoneA, NotOwner) }, nil},
	"former owner revives":          {func(b *builder) { b.displaceKey(1); b.saveWrite(zoneA, Put, "y") }, ErrLostKeyWritten},
	"former owner deletes":          {func(b *builder) { b.displaceKey(1); b.saveWrite(zoneA, Delete, "") }, ErrLostKeyWritten},
	"successor revives":             {func(b *builder) { b.displaceKey(1); b.saveWrite(zoneARestarted, Put, "y") }, ErrLostKeyWritten},
	"unknown write revives":         {func(b *builder) { b.displaceKey(1); b.addWrite(zoneA, Put, "y", 0); b.addRead("y", 9) }, ErrLostKeyWritten},
	"former owner acquires":         {func(b *builder) { b.displaceKey(1); b.saveWrite(zoneA, Acquire, ""); b.saveWrite(zoneA, Put, "y") }, nil},
	"former owner may have":         {func(b *builder) { b.displaceKey(1); b.addWrite(zoneA, Acquire, "", 0); b.saveWrite(zoneA, Put, "y") }, nil},
	"former owner creates":          {func(b *builder) { b.displaceKey(1); b.saveWrite(zoneA, Put, "y").Condition = IfAbsent }, nil},
	"fourth former owner":           {func(b *builder) { b.displaceKey(4); b.saveWrite(zoneA, Put, "y") }, ErrLostKeyWritten},
	"fifth former owner":            {func(b *builder) { b.displaceKey(5); b.saveWrite(zoneA, Put, "y") }, ErrLostKeyWritten},
	"other name after four losses":  {func(b *builder) { b.displaceKey(4); b.refuseWrite(zoneB, NotOwner) }, ErrWrongRefusal},
	"other name after five losses":  {func(b *builder) { b.displaceKey(5); b.refuseWrite(zoneB, NotOwner) }, nil},
	"last holder after five losses": {func(b *builder) { b.displaceKey(5); b.refuseWrite(b.Writes[len(b.Writes)-1].Writer, NotOwner) }, ErrWrongRefusal},
	"former owner tests the absence": {func(b *builder) {
		b.displaceKey(1)
		b.saveWrite(zoneA, Delete, "").Condition = IfAbsent
		b.saveWrite(zoneA, Put, "y")
	}, ErrLostKeyWritten},
	"retention has ended": {func(b *builder) { b.displaceKey(1); b.now += testRetention; b.saveWrite(zoneA, Put, "y") }, nil},
	"proof outlasts it": {func(b *builder) {
		b.displaceKey(1)
		b.now += testRetention
		b.saveWrite(zoneA, Put, "y").IsCached = true
	}, ErrLostKeyWritten},
	"call outlasts it": {func(b *builder) {
		b.displaceKey(1)
		b.now += testRetention
		b.saveWrite(zoneA, Put, "y").Start = b.Writes[1].End
	}, ErrLostKeyWritten},
	"refusal outlasts it": {func(b *builder) {
		b.displaceKey(1)
		b.refuseWrite(zoneARestarted, NotOwner)
		b.now += testRetention
		b.saveWrite(zoneARestarted, Put, "y").IsCached = true
	}, ErrLostKeyWritten},
	"third name creates and deletes": {func(b *builder) {
		b.displaceKey(1)
		b.saveWrite(zoneB, Put, "y")
		b.saveWrite(zoneB, Delete, "")
		b.saveWrite(zoneA, Put, "z")
	}, ErrLostKeyWritten},
	"adopted name revives": {func(b *builder) {
		b.Adoptions = []*Adoption{{Adopter: zoneB, Target: zoneA, Start: b.advanceTime(), End: b.advanceTime(), IsWon: true, Keys: []string{"k"}}}
		b.saveWrite(zoneB, Delete, "")
		b.saveWrite(zoneARestarted, Put, "y")
	}, ErrLostKeyWritten},
	"former owner saves after it has adopted the next": {func(b *builder) {
		b.saveWrite(zoneB, Force, "x")
		b.Adoptions = []*Adoption{{Adopter: zoneA, Target: zoneB, Start: b.advanceTime(), End: b.advanceTime(), IsWon: true, Keys: []string{"k"}}}
		b.saveWrite(zoneA, Put, "y")
	}, ErrLostKeyWritten},
	"former owner saves after a provisional resumption": {func(b *builder) {
		b.saveWrite(zoneB, Force, "x")
		b.Adoptions = []*Adoption{{Adopter: zoneA, Target: zoneB, Start: b.advanceTime(), End: b.advanceTime(), IsWon: true, Keys: []string{"k"}}}
		b.saveWrite(zoneA, Resume, "x").IsProvisional = true
		b.saveWrite(zoneA, Put, "y")
	}, ErrLostKeyWritten},
	"expiry is no loss": {func(b *builder) {
		b.addExpiry()
		b.saveWrite(zoneB, Force, "")
		b.saveWrite(zoneB, Delete, "")
		b.saveWrite(zoneA, Put, "y")
	}, nil},

	"owner is refused":           {func(b *builder) { b.refuseWrite(zoneA, NotOwner) }, ErrWrongRefusal},
	"other name is refused":      {func(b *builder) { b.refuseWrite(zoneB, NotOwner) }, nil},
	"deleted key is refused":     {func(b *builder) { b.saveWrite(zoneA, Delete, ""); b.refuseWrite(zoneARestarted, NotOwner) }, ErrWrongRefusal},
	"expired key is refused":     {func(b *builder) { b.addExpiry(); b.refuseWrite(zoneA, NotOwner) }, ErrWrongRefusal},
	"third name is refused":      {func(b *builder) { b.displaceKey(2); b.refuseWrite(zoneB, NotOwner) }, ErrWrongRefusal},
	"key may have been taken":    {func(b *builder) { b.addWrite(zoneB, Force, "", 0); b.refuseWrite(zoneA, NotOwner) }, nil},
	"refusal follows an acquire": {func(b *builder) { b.displaceKey(1); b.saveWrite(zoneA, Acquire, ""); b.refuseWrite(zoneA, NotOwner) }, ErrWrongRefusal},

	"update creates":         {func(b *builder) { b.saveWrite(zoneA, Delete, ""); b.saveWrite(zoneA, Put, "y").Condition = IfExists }, ErrCondition},
	"create replaces":        {func(b *builder) { b.saveWrite(zoneA, Put, "y").Condition = IfAbsent }, ErrCondition},
	"update misses a value":  {func(b *builder) { b.refuseWrite(zoneA, NotFound).Condition = IfExists }, ErrWrongRefusal},
	"create finds the value": {func(b *builder) { b.refuseWrite(zoneB, Exists).Condition = IfAbsent }, nil},
	"create finds no value":  {func(b *builder) { b.displaceKey(1); b.refuseWrite(zoneA, Exists).Condition = IfAbsent }, ErrWrongRefusal},

	"unknown write is taken before a scan": {func(b *builder) {
		b.addWrite(zoneA, Put, "y", 0)
		b.saveWrite(zoneB, Force, "y")
		b.addListing()
	}, nil},
	"create appears after a scan": {func(b *builder) {
		b.saveWrite(zoneA, Delete, "")
		b.addWrite(zoneA, Put, "y", 0)
		b.addListing()
		b.addRead("y", 9)
	}, ErrOwnership},
}

func TestCheckFormerOwners(t *testing.T) {
	for name, test := range formerOwnerCases {
		t.Run(name, func(t *testing.T) {
			b := builder{History: History{Retention: testRetention}}
			b.saveWrite(zoneA, Put, "x")
			test.build(&b)
			require.ErrorIs(t, b.Check(), test.expected)
		})
	}
}
