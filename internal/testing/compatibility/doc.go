// Package compatibility tests that today's code reads what earlier releases stored.
//
// Each directory of testdata is the fixture of one release: the data directories of a stopped 3-node
// cluster, a backup of it, its archive from 0.5 on, and what its clients wrote. A released fixture never changes.
// docs/disk-format.md says how to add one.
package compatibility
