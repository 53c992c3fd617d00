// Package ringkv is the client of a ringkv cluster: a replicated key-value store in
// which each key has one owning [Writer], and readers keep a [View] in their own memory.
//
// All types are safe for concurrent use. A process normally needs one [Client].
package ringkv
