package server

import (
	"errors"
	"fmt"
	"strings"
)

// assignClass also sets the DSCP by which PrepareLinkDelay recognizes the packets of slow links.
const assignClass = "ip dscp set 1 meta priority set "

// SlowLinks limits what each of nodes sends, and what it receives, to bitsPerSecond until heal is called.
// nftables assigns each packet an HTB class, and HTB passes unassigned packets without a limit.
func (f *Firewall) SlowLinks(name string, nodes []*Process, bitsPerSecond int64) (heal func() error, err error) {
	f.shaperOnce.Do(func() { err = runScript("tc", "qdisc replace dev lo root handle 1: htb") })
	if err != nil {
		return nil, err
	}
	var rules, classes []string
	for _, node := range nodes {
		received, sent := fmt.Sprintf("1:%x", 2*node.Index+1), fmt.Sprintf("1:%x", 2*node.Index+2)
		accepted, opened := MatchAcceptors(node), MatchOpeners(node)
		const toAcceptor, toOpener = "ct direction original " + assignClass, "ct direction reply " + assignClass
		rules = append(rules, formatRule(toAcceptor+received, accepted), formatRule(toOpener+received, opened),
			formatRule(toOpener+sent, accepted), formatRule(toAcceptor+sent, opened))
		classes = append(classes, received, sent)
	}
	setRate := func(bitsPerSecond int64) error {
		var script strings.Builder
		for _, class := range classes {
			fmt.Fprintf(&script, "class replace dev lo parent 1: classid %s htb rate %dbit quantum 65536\n", class, bitsPerSecond)
		}
		return runScript("tc", script.String())
	}
	if err := setRate(bitsPerSecond); err != nil {
		return nil, err
	}
	removeRules, err := addRules(name, "postrouting", rules)
	// Raising the rate first lets the queued packets leave before the unassigned ones.
	const unlimitedBitsPerSecond = 100e9
	return func() error { return errors.Join(setRate(unlimitedBitsPerSecond), removeRules()) }, err
}
