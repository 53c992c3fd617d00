package server

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// Identified processes have the group IDs from firstGroupID to lastGroupID.
	firstGroupID, lastGroupID = 61000, 62999
	// namespaceVariable holds the network namespace that RunInNamespace was called in.
	namespaceVariable = "RINGKV_BENCH_PARENT_NAMESPACE"
	namespacePath     = "/proc/self/ns/net"
)

// IsInNamespace reports whether RunInNamespace started this process.
func IsInNamespace() bool {
	current, err := os.Readlink(namespacePath)
	parent := os.Getenv(namespaceVariable)
	return err == nil && parent != "" && parent != current
}

// RunInNamespace runs this program again, with extraArguments, in new network and
// mount namespaces, and returns its exit code. Packet filters and mounts end with it.
func RunInNamespace(extraArguments ...string) (int, error) {
	current, err := os.Readlink(namespacePath)
	if err != nil {
		return 0, err
	}
	command := exec.Command("/proc/self/exe", append(os.Args[1:], extraArguments...)...)
	command.Env = append(os.Environ(), namespaceVariable+"="+current)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGTERM}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	if err := command.Start(); err != nil {
		return 0, fmt.Errorf("create network and mount namespaces, which needs root: %w", err)
	}
	// Otherwise a child that ends with a slow volume mounted unmounts it while exiting, and waits forever for its own FUSE server.
	if mounts, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", command.Process.Pid)); err == nil {
		defer mounts.Close()
	}
	go func() { _ = command.Process.Signal(<-signals) }()
	_ = command.Wait() // ProcessState has the exit status.
	return command.ProcessState.ExitCode(), nil
}

// EnableLoopback brings up the loopback device in the namespace of RunInNamespace.
func EnableLoopback() error {
	if !IsInNamespace() {
		return errors.New("the process needs a private network namespace")
	}
	return runCommand("ip", "link", "set", "lo", "up")
}

// Firewall drops the packets of selected connections. It marks each connection
// with the group ID of the process that opened it, and identifies the other end by its port.
type Firewall struct {
	shaperOnce sync.Once
	// delay is the time for which the TUN device holds a packet.
	delay atomic.Int64
}

// NewFirewall prepares the namespace of RunInNamespace for identified processes.
func NewFirewall() (*Firewall, error) {
	if err := EnableLoopback(); err != nil {
		return nil, err
	}
	var marks []string
	for groupID := firstGroupID; groupID <= lastGroupID; groupID++ {
		marks = append(marks, fmt.Sprintf("%d : %[1]d", groupID))
	}
	return &Firewall{}, runScript("nft", `add table ip origin
flush table ip origin
table ip origin { chain output { type filter hook output priority 0
tcp flags == syn ct mark set meta skgid map { `+strings.Join(marks, ", ")+" }\n}\n}")
}

// FormatClientAddress returns the loopback source address of the client that
// application node nodeIndex runs after restartCount restarts.
func FormatClientAddress(nodeIndex, restartCount int) string {
	return fmt.Sprintf("127.%d.%d.%d", restartCount+1, nodeIndex/250, nodeIndex%250+1)
}

// Condition selects TCP connections, with the packets of both directions.
type Condition struct {
	field     string
	values    []string
	isNegated bool
}

// MatchOpeners selects the connections that one of nodes opened.
func MatchOpeners(nodes ...*Process) Condition {
	condition := Condition{field: "ct mark"}
	for _, node := range nodes {
		condition.values = append(condition.values, fmt.Sprint(node.groupID))
	}
	return condition
}

// MatchAcceptors selects the connections to an address of one of nodes.
func MatchAcceptors(nodes ...*Process) Condition {
	condition := Condition{field: "ct original proto-dst"}
	for _, node := range nodes {
		for _, address := range node.Addresses {
			condition.values = append(condition.values, address[strings.LastIndexByte(address, ':')+1:])
		}
	}
	return condition
}

// MatchClient selects the connections from one of the IP addresses of clients.
func MatchClient(addresses ...string) Condition {
	return Condition{field: "ct original ip saddr", values: addresses}
}

// Negate selects all other connections.
func (c Condition) Negate() Condition {
	c.isNegated = !c.isNegated
	return c
}

// formatRule returns the nftables rule that applies action to the packets that meet all conditions.
func formatRule(action string, conditions ...Condition) string {
	rule := "meta l4proto tcp "
	for _, condition := range conditions {
		operator := "=="
		if condition.isNegated {
			operator = "!="
		}
		rule += fmt.Sprintf("%s %s { %s } ", condition.field, operator, strings.Join(condition.values, ", "))
	}
	return rule + action
}

// DropPackets drops the packets that meet all conditions of one of selections, until heal is called.
// No two faults have the same name at a time.
func (f *Firewall) DropPackets(name string, selections ...[]Condition) (heal func() error, err error) {
	var rules []string
	for _, conditions := range selections {
		rules = append(rules, formatRule("drop", conditions...))
	}
	// On input a drop is silent. On output it returns an error to the sender.
	return addRules(name, "input", rules)
}

// IsolateNodes drops the packets between each of nodes and the other servers, the
// application nodes, or both, until heal is called.
func (f *Firewall) IsolateNodes(name string, nodes []*Process, fromServers, fromClients bool) (heal func() error, err error) {
	var selections [][]Condition
	byServers := Condition{field: "ct mark", values: []string{fmt.Sprintf("%d-%d", firstGroupID, lastGroupID)}}
	if fromServers {
		selections = append(selections, []Condition{MatchOpeners(nodes...)}, []Condition{MatchAcceptors(nodes...), byServers})
	}
	if fromClients {
		selections = append(selections, []Condition{MatchAcceptors(nodes...), byServers.Negate()})
	}
	return f.DropPackets(name, selections...)
}

// IsolateClient drops the packets of the client at address until heal is called.
func (f *Firewall) IsolateClient(name, address string) (heal func() error, err error) {
	return f.DropPackets(name, []Condition{MatchClient(address)})
}

// ShortenRetransmissions makes data that DropPackets has stalled arrive soon after the fault, and at most
// 1 s later. Linux before 6.15 lacks one or both settings: a stall then lasts 200 ms or more, and up to twice the fault.
func (f *Firewall) ShortenRetransmissions() error {
	for name, value := range map[string]string{"tcp_rto_min_us": "5000", "tcp_rto_max_ms": "1000"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0o600); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ResetConnections aborts the connections that nodes have accepted. Their undelivered data is lost.
func (f *Firewall) ResetConnections(nodes ...*Process) error {
	return runCommand("ss", "--kill", "--tcp", "--numeric", "state", "established", "sport = :"+strings.Join(MatchAcceptors(nodes...).values, " or sport = :"))
}

// addRules applies rules at a netfilter hook.
func addRules(table, hook string, rules []string) (remove func() error, err error) {
	script := fmt.Sprintf("table ip %s { chain rules { type filter hook %s priority 0\n%s\n}\n}", table, hook, strings.Join(rules, "\n"))
	return func() error { return runScript("nft", "delete table ip "+table) }, runScript("nft", script)
}

// runScript runs the lines of script with program, which is nft, ip or tc.
func runScript(program, script string) error {
	scriptFlag := "-batch"
	if program == "nft" {
		scriptFlag = "-f"
	}
	command := exec.Command(program, scriptFlag, "-")
	command.Stdin = strings.NewReader(script + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}
