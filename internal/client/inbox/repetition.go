package inbox

import "regexp"

// transferIDPattern matches the results of crypto/rand.Text, which names the messages of commits.
var transferIDPattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

// IsAcknowledged reports whether value, which the key of a delivered message with id has now, shows its acknowledgement.
// That is a receipt, or no value for the message of a commit, which never expires and leaves no receipt.
func IsAcknowledged(id string, value []byte) bool {
	return parseValue(value).kind == kindReceipt || len(value) == 0 && transferIDPattern.MatchString(id)
}
