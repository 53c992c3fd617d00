package record

// HasOpenPromise reports whether the replica has promised a generation without a saved record in it or in a later one.
// Another replica may hold an unsaved record of that generation.
func (s State) HasOpenPromise() bool { return s.Promise > s.Saved.Version.Generation }

// OutboxPrefix starts the keys that a writer's outbox owns. Each open lists them, so a node keeps their open promises apart.
const OutboxPrefix = "outbox/ringkv/"
