package record

// StandbyWriterName is the one name that writes to a standby. It may take any key, and its records name their owners in the primary.
const StandbyWriterName = "ringkv-standby/follower"

// IsFollower reports whether w has StandbyWriterName.
func (w Writer) IsFollower() bool { return w.Name == StandbyWriterName }
