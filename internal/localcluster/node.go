package localcluster

import "strings"

// Node is the location of one storage node. HTTPAddress may be empty.
type Node struct {
	DataDirectory, Address, HTTPAddress string
}

// ListArguments returns the arguments of the ringkv command that run n, followed by flags.
func (n Node) ListArguments(joinAddresses []string, flags ...string) []string {
	return append([]string{
		"node", "--data-dir", n.DataDirectory, "--listen", n.Address, "--http", n.HTTPAddress, "--join", strings.Join(joinAddresses, ","),
	}, flags...)
}
