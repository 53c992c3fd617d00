package game

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	payerAddress, payeeAddress = FormatAddress(5), FormatAddress(6)
	payment                    = Transfer{ID: "payment", Gold: 30}
	inboxKey                   = "inbox/" + payeeAddress + "/1"
)

const entryKey = "outbox/ringkv/entry/{05}/1"

type testRecords map[string]Record

func newTestRecords() testRecords {
	records := testRecords{OrdersKey: {Value: []byte("{}")}}
	for index := range PlayerCount {
		records.setPlayer(FormatAddress(index), nil, nil)
	}
	return records
}

func (r testRecords) setPlayer(address string, credits, debits []Transfer) testRecords {
	player := NewPlayer()
	player.Credits, player.Debits = credits, debits
	for _, transfer := range credits {
		player.Gold += transfer.Gold
	}
	for _, transfer := range debits {
		player.Gold -= transfer.Gold
	}
	value, boost := player.EncodeValues()
	r[address], r[address+boostSuffix] = Record{Value: value}, Record{Value: boost, TTL: LongTTL}
	return r
}

func (r testRecords) setRecord(key string, record Record) testRecords {
	r[key] = record
	return r
}

func (r testRecords) addPayment(key string) testRecords {
	return r.setRecord(key, Record{Value: append([]byte{0xfa, 1}, encodeJSON(payment)...)})
}

func (r testRecords) addCredits(credits ...Transfer) testRecords {
	return r.setPlayer(payeeAddress, credits, nil)
}

func (r testRecords) setOrders(placedCount, sentCount int) testRecords {
	return r.setRecord(OrdersKey, Record{Value: encodeJSON(Orders{placedCount, sentCount})})
}

func newDebitedRecords() testRecords {
	return newTestRecords().setPlayer(payerAddress, nil, []Transfer{payment})
}

func listChecks(violations []Violation) []string {
	checks := map[string]bool{}
	for _, violation := range violations {
		checks[violation.Check] = true
	}
	return slices.Sorted(maps.Keys(checks))
}

func TestInvariantsOfOneCut(t *testing.T) {
	lost, duplicate := []string{"gold", "lost-message"}, []string{"duplicate-message", "gold"}
	gifts := []Transfer{getGift(0).Transfer, getGift(1).Transfer, getGift(2).Transfer}
	for name, test := range map[string]struct {
		records  testRecords
		expected []string
	}{
		"payment in the outbox":             {newDebitedRecords().addPayment(entryKey), nil},
		"payment in the outbox and inbox":   {newDebitedRecords().addPayment(entryKey).addPayment(inboxKey), nil},
		"credit before the entry's delete":  {newDebitedRecords().addPayment(entryKey).addCredits(payment), nil},
		"debit alone":                       {newDebitedRecords(), lost},
		"credit alone":                      {newTestRecords().addCredits(payment), duplicate},
		"two credits":                       {newDebitedRecords().addCredits(payment, payment), duplicate},
		"credit of a pending message":       {newDebitedRecords().addPayment(inboxKey).addCredits(payment), duplicate},
		"credit of another amount":          {newDebitedRecords().addCredits(Transfer{ID: payment.ID, Gold: 31}), []string{"gold"}},
		"all gifts":                         {newTestRecords().setOrders(3, 3).addCredits(gifts...), nil},
		"missing gift with a short TTL":     {newTestRecords().setOrders(3, 3).addCredits(gifts[:2]...), nil},
		"missing gift with a long TTL":      {newTestRecords().setOrders(2, 2).addCredits(gifts[0]), lost},
		"missing gift that may not be sent": {newTestRecords().setOrders(2, 1).addCredits(gifts[0]), nil},
		"gift without an order":             {newTestRecords().addCredits(gifts[0]), duplicate},
		"boost of another commit":           {newTestRecords().setRecord(payerAddress+boostSuffix, Record{Value: []byte("1"), TTL: LongTTL}), []string{"partial-commit"}},
		"boost without a TTL":               {newTestRecords().setRecord(payerAddress+boostSuffix, Record{Value: []byte("0")}), []string{"ttl"}},
		"deleted player":                    {newTestRecords().setRecord(payerAddress, Record{}), []string{"gold", "lost-value"}},
	} {
		t.Run(name, func(t *testing.T) {
			state, violations := ParseState(test.records)
			require.Equal(t, test.expected, listChecks(append(violations, state.CheckTransfers(nil, 0)...)))
		})
	}
}

func TestRestoreOfOnePlayerAllowsOnlyItsDifference(t *testing.T) {
	traded, _ := ParseState(newDebitedRecords().addCredits(payment))
	payerRestored, _ := ParseState(newTestRecords().addCredits(payment))
	payeeRestored, _ := ParseState(newDebitedRecords())

	refund := Imbalance(nil).AddRestore(traded.Players[payerAddress], NewPlayer())
	require.Empty(t, payerRestored.CheckTransfers(refund, payment.Gold))
	require.NotEmpty(t, traded.CheckTransfers(refund, payment.Gold))

	loss := Imbalance(nil).AddRestore(traded.Players[payeeAddress], NewPlayer())
	require.Empty(t, payeeRestored.CheckTransfers(loss, -payment.Gold))
	require.NotEmpty(t, traded.CheckTransfers(loss, -payment.Gold), "a restore delivers nothing again")

	require.Empty(t, refund.AddRestore(traded.Players[payeeAddress], NewPlayer()))
}

func TestLedgersAndOrdersOnlyGrow(t *testing.T) {
	initial, _ := ParseState(newTestRecords())
	for _, records := range []testRecords{newDebitedRecords(), newTestRecords().addCredits(payment), newTestRecords().setOrders(1, 0)} {
		later, _ := ParseState(records)
		require.Empty(t, initial.CheckSuccessor(later))
		require.Equal(t, []string{"lost-value"}, listChecks(later.CheckSuccessor(initial)))
	}
}
