package server

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"sync"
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

// Firewall drops the packets of selected connections. It marks each connection
// with the group ID of the process that opened it, and identifies the other end by its port.
type Firewall struct{ shaperOnce sync.Once }

// NewFirewall prepares the namespace of RunInNamespace for identified processes.
func NewFirewall() (*Firewall, error) {
	if !IsInNamespace() {
		return nil, errors.New("the packet filter needs a private network namespace")
	}
	if err := runCommand("ip", "link", "set", "lo", "up"); err != nil {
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

// IsolateNodes drops the packets between nodes and the other servers, the
// application nodes, or both, until heal is called.
func (f *Firewall) IsolateNodes(name string, nodes []*Process, fromServers, fromClients bool) (heal func() error, err error) {
	var rules []string
	for _, node := range nodes {
		incoming := matchAcceptedConnections(node) + " "
		serverMarks := fmt.Sprintf("%d-%d", firstGroupID, lastGroupID)
		if fromServers {
			rules = append(rules, matchOpenedConnections(node)+" drop", incoming+"ct mark "+serverMarks+" drop")
		}
		if fromClients {
			rules = append(rules, incoming+"ct mark != "+serverMarks+" drop")
		}
	}
	// On input a drop is silent. On output it returns an error to the sender.
	return addRules(name, "input", rules)
}

func matchOpenedConnections(node *Process) string { return fmt.Sprintf("ct mark %d", node.groupID) }

func matchAcceptedConnections(node *Process) string {
	var ports []string
	for _, address := range node.Addresses {
		ports = append(ports, address[strings.LastIndexByte(address, ':')+1:])
	}
	return fmt.Sprintf("ct original proto-dst { %s }", strings.Join(ports, ", "))
}

// IsolateClient drops the packets of the client at address until heal is called.
func (f *Firewall) IsolateClient(name, address string) (heal func() error, err error) {
	return addRules(name, "input", []string{"ct original ip saddr " + address + " drop"})
}

// addRules applies rules to the TCP packets at a netfilter hook.
func addRules(table, hook string, rules []string) (remove func() error, err error) {
	script := fmt.Sprintf("table ip %s { chain rules { type filter hook %s priority 0\n", table, hook)
	for _, rule := range rules {
		script += "meta l4proto tcp " + rule + "\n"
	}
	return func() error { return runScript("nft", "delete table ip "+table) }, runScript("nft", script+"}\n}")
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
