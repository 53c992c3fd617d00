package histogram

import (
	"encoding/binary"
	"errors"
	"time"
)

var errInvalidEncoding = errors.New("invalid histogram encoding")

// MarshalBinary encodes the maximum, then the index distance and count of each non-empty bucket.
func (h *Histogram) MarshalBinary() ([]byte, error) {
	data, previousIndex := binary.AppendUvarint(nil, uint64(h.maximum)), 0
	for index, count := range &h.counts {
		if count != 0 {
			data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(index-previousIndex)), uint64(count))
			previousIndex = index
		}
	}
	return data, nil
}

// UnmarshalBinary is the inverse of MarshalBinary.
func (h *Histogram) UnmarshalBinary(data []byte) error {
	var numbers []uint64
	for len(data) > 0 {
		number, length := binary.Uvarint(data)
		if length <= 0 {
			return errInvalidEncoding
		}
		numbers, data = append(numbers, number), data[length:]
	}
	if len(numbers)%2 != 1 {
		return errInvalidEncoding
	}
	*h = Histogram{maximum: time.Duration(numbers[0])}
	var index uint64
	for position := 1; position < len(numbers); position += 2 {
		if index += numbers[position]; index >= uint64(len(h.counts)) {
			return errInvalidEncoding
		}
		h.counts[index] = uint32(numbers[position+1])
		h.count += int64(h.counts[index])
	}
	return nil
}
