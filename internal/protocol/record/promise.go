package record

// HasOpenPromise reports whether the replica has promised a generation without a saved record in it or in a later one.
// Another replica may hold an unsaved record of that generation.
func (s State) HasOpenPromise() bool { return s.Promise > s.Saved.Version.Generation }
