package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/runtime/security"
)

func newCredentialsCommand() *cobra.Command {
	return newParentCommand("credentials", "Create the TLS credentials of a cluster", newGenerateCommand(), newIssueCommand())
}

func addIssueFlags(command *cobra.Command) *security.IssueOptions {
	options, flags := new(security.IssueOptions), command.Flags()
	flags.StringArrayVar(&options.Hosts, "hosts", nil, "`HOST,...` names and IP addresses, beside loopback, at which HTTP and Redis clients reach the holder")
	flags.DurationVar(&options.Validity, "validity", security.DefaultValidity, "lifetime of a credential")
	command.PreRun = func(*cobra.Command, []string) { options.Hosts = splitList(options.Hosts...) }
	return options
}

func newGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generate DIR",
		Short: "Create a certificate authority and one credential for each role",
		Long: `Create a certificate authority and one credential for each role in DIR, and print
their paths. No file is overwritten. Keep ` + security.AuthorityFileName + ` off the nodes: it can issue
any credential.`,
		Args: requireArguments(1, 1),
	}
	options := addIssueFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		paths, err := security.GenerateCluster(arguments[0], *options)
		if err == nil {
			_, err = fmt.Fprintln(stdout, strings.Join(paths, "\n"))
		}
		return err
	}
	return command
}

func newIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue --authority FILE --role ROLE --name NAME OUTPUT_FILE",
		Short: "Create or renew one credential",
		Long: `Create one credential, or replace it atomically. A running process uses the new
file for its next connection.`,
		Args: requireArguments(1, 1),
	}
	var identity security.Identity
	options, flags := addIssueFlags(command), command.Flags()
	authorityPath := flags.String("authority", "", "the cluster's "+security.AuthorityFileName+" `FILE`")
	roleName := flags.String("role", "", "`ROLE`: node, operator, relay, writer or read-only")
	flags.StringVar(&identity.Name, "name", "", "`NAME` of the holder, for logs")
	flags.StringArrayVar(&identity.WriterNames, "writer", nil, "writer `NAME` that the writer or relay role may open; a trailing * matches any suffix; repeatable")
	flags.StringArrayVar(&identity.KeyPrefixes, "prefix", nil, "key `PREFIX` that the writer or relay role may write; '' matches every key; repeatable")
	markRequired(command, "authority", "role", "name")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		if identity.Role, err = security.ParseRole(*roleName); err != nil {
			return err
		}
		authority, err := security.LoadAuthority(*authorityPath)
		if err != nil {
			return err
		}
		return authority.Issue(arguments[0], identity, *options)
	}
	return command
}
