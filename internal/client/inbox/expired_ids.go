package inbox

import "fmt"

// maxExpiredIDs bounds the IDs that a Queue remembers, of all addresses together.
const maxExpiredIDs = 1 << 16

// expiredIDs holds, for each subscription, the IDs whose taken message has expired. The zero value is empty.
type expiredIDs struct {
	// byAddress has a nil set for an address whose IDs did not fit, and of which every ID so counts.
	byAddress map[string]map[string]bool
	count     int
}

func (e *expiredIDs) addID(address, id string) {
	if e.byAddress == nil {
		e.byAddress = map[string]map[string]bool{}
	}
	switch ids, exists := e.byAddress[address]; {
	case exists && (ids == nil || ids[id]):
	case e.count == maxExpiredIDs:
		e.count, e.byAddress[address] = e.count-len(ids), nil
	case exists:
		e.count, ids[id] = e.count+1, true
	default:
		e.count, e.byAddress[address] = e.count+1, map[string]bool{id: true}
	}
}

func (e *expiredIDs) removeAddress(address string) {
	e.count -= len(e.byAddress[address])
	delete(e.byAddress, address)
}

func (e *expiredIDs) checkID(address, id string) error {
	switch ids, exists := e.byAddress[address]; {
	case ids[id]:
		return fmt.Errorf("the message %.64q of %.64q has expired since its delivery", id, address)
	case exists && ids == nil:
		return fmt.Errorf("too many delivered messages have expired to tell whether the message %.64q of %.64q has", id, address)
	}
	return nil
}
