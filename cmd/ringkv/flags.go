package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/helmsgate/ringkv"
	clientcore "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const (
	defaultClusterAddress = "127.0.0.1:7000"
	clusterVariable       = "RINGKV_CLUSTER"
	credentialsVariable   = "RINGKV_CREDENTIALS"

	defaultRequestTimeout = 10 * time.Second
	// noTimeout is the default of commands whose duration depends on the data size.
	noTimeout = 0
	// unlimitedTimeout stands for noTimeout where zero selects a default.
	unlimitedTimeout = 365 * 24 * time.Hour
)

// clusterFlags holds the flags of a command that talks to a cluster.
type clusterFlags struct {
	addressList string
	// relayList is nil in a command without --relays.
	relayList       *pflag.Flag
	clusterID       uint64
	rack            string
	credentialsPath string
	timeout         time.Duration
}

// newClusterFlags adds the flags to command. timeoutUsage says what --timeout limits.
func newClusterFlags(command *cobra.Command, defaultTimeout time.Duration, timeoutUsage string) *clusterFlags {
	cluster := newConnectionFlags(command)
	command.Flags().DurationVar(&cluster.timeout, "timeout", defaultTimeout, "time limit for "+timeoutUsage+"; 0 for none")
	return cluster
}

// newConnectionFlags is newClusterFlags without --timeout.
func newConnectionFlags(command *cobra.Command) *clusterFlags {
	cluster, flags := new(clusterFlags), command.Flags()
	flags.StringVar(&cluster.addressList, "cluster", cmp.Or(os.Getenv(clusterVariable), defaultClusterAddress),
		"`HOST:PORT[,...]` of nodes of the cluster, or $"+clusterVariable)
	flags.Uint64Var(&cluster.clusterID, "cluster-id", 0, "use only nodes of the cluster with this `ID`, which \"ringkv status --json\" shows")
	addCredentialsFlag(flags, &cluster.credentialsPath)
	return cluster
}

// addRelaysFlag makes getClientConfig use --relays if that is given, and then ignore $RINGKV_CLUSTER.
func (f *clusterFlags) addRelaysFlag(command *cobra.Command) {
	command.Flags().String("relays", "", "`HOST:PORT[,...]` of relays, in place of --cluster; no node is then dialed")
	command.MarkFlagsMutuallyExclusive("cluster", "relays")
	f.relayList = command.Flags().Lookup("relays")
}

// addRackFlag lets --rack replace the variable that every client reads.
func (f *clusterFlags) addRackFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.rack, "rack", os.Getenv(ringkv.RackVariable), "prefer the nodes and relays of the rack `NAME`, or $"+ringkv.RackVariable)
}

func (f *clusterFlags) getRack() string { return strings.TrimFunc(f.rack, isPadding) }

// getAddresses checks the flags and returns the addresses of --cluster or --relays.
func (f *clusterFlags) getAddresses() ([]string, error) {
	if f.timeout < 0 {
		return nil, fmt.Errorf("--timeout is %v, expected 0 or more", f.timeout)
	}
	name, addresses := "--cluster", splitList(f.addressList)
	if f.hasRelays() {
		name, addresses = "--relays", splitList(f.relayList.Value.String())
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("%s is empty, expected HOST:PORT[,...]", name)
	}
	if err := admin.CheckAddresses(addresses); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return addresses, nil
}

func (f *clusterFlags) hasRelays() bool { return f.relayList != nil && f.relayList.Changed }

// isPadding matches what an editor may leave around a value that a script reads from a
// file: white space, line breaks and the byte order mark.
func isPadding(character rune) bool { return unicode.IsSpace(character) || character == '\uFEFF' }

// splitList returns the elements of lists, which commas or padding separate.
func splitList(lists ...string) []string {
	return strings.FieldsFunc(strings.Join(lists, ","), func(character rune) bool { return character == ',' || isPadding(character) })
}

func trimPadding(values ...*string) {
	for _, value := range values {
		*value = strings.TrimFunc(*value, isPadding)
	}
}

// withTimeout applies --timeout to ctx.
func (f *clusterFlags) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if f.timeout == noTimeout {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, f.timeout)
}

// newAdminClient returns an operator client, which the caller must close.
func (f *clusterFlags) newAdminClient() (*admin.Client, error) {
	addresses, err := f.getAddresses()
	if err != nil {
		return nil, err
	}
	credentials, err := security.Load(f.credentialsPath, nil)
	if err != nil {
		return nil, err
	}
	client := admin.NewClient(addresses, credentials)
	client.PinCluster(f.clusterID)
	return client, nil
}

// runAdmin calls run with an operator client, and a context that ends at --timeout.
func (f *clusterFlags) runAdmin(ctx context.Context, run func(context.Context, *admin.Client) error) error {
	client, err := f.newAdminClient()
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := f.withTimeout(ctx)
	defer cancel()
	return run(ctx, client)
}

// runWithRing is runAdmin that also passes the current ring.
func (f *clusterFlags) runWithRing(ctx context.Context, run func(context.Context, *admin.Client, *ring.Ring) error) error {
	return f.runAdmin(ctx, func(ctx context.Context, client *admin.Client) error {
		current, err := client.GetRing(ctx)
		if err != nil {
			return err
		}
		return run(ctx, client, current)
	})
}

func (f *clusterFlags) getClientConfig() (ringkv.Config, error) {
	addresses, err := f.getAddresses()
	config := ringkv.Config{
		Addresses: addresses, Rack: f.getRack(), ClusterID: f.clusterID, CredentialsFile: f.credentialsPath, Timeout: cmp.Or(f.timeout, unlimitedTimeout),
	}
	if f.hasRelays() {
		config.Addresses, config.Relays = nil, addresses
	}
	return config, err
}

// runClient connects within --timeout, and calls run with the client.
func (f *clusterFlags) runClient(ctx context.Context, run func(*ringkv.Client) error) error {
	config, err := f.getClientConfig()
	if err != nil {
		return err
	}
	ctx, cancel := f.withTimeout(ctx)
	defer cancel()
	client, err := ringkv.Connect(clientcore.MarkToolContext(ctx), config)
	if err != nil {
		return err
	}
	defer reserveHeap()()
	if err := run(client); err != nil {
		_ = client.Close() // It would repeat the failure of run.
		return err
	}
	return client.Close()
}

func addCredentialsFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, "credentials", strings.TrimFunc(os.Getenv(credentialsVariable), isPadding), "`FILE` made by \"ringkv credentials\", or $"+credentialsVariable)
}

func addInsecureFlag(flags *pflag.FlagSet, isInsecure *bool) {
	flags.BoolVar(isInsecure, "insecure", false, "listen beyond loopback without credentials")
}

func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON")
}

// byteCountValue is a flag that accepts a number of bytes, with an optional unit such as MiB.
type byteCountValue int64

func newByteCountValue(target *int64) *byteCountValue { return (*byteCountValue)(target) }

func (v *byteCountValue) Set(text string) error {
	count, err := humanize.ParseBytes(text)
	if err != nil || count == 0 || count > math.MaxInt64 {
		return fmt.Errorf("expected a positive byte count such as 1048576 or 1MiB, got %q", text)
	}
	*v = byteCountValue(count)
	return nil
}

func (v *byteCountValue) String() string {
	if *v == 0 {
		return "0"
	}
	return formatBytes(int64(*v))
}

func (*byteCountValue) Type() string { return "BYTES" }
