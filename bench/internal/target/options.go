package target

import (
	"flag"
	"fmt"
)

// Options holds a store's settings as name=value pairs.
type Options map[string]string

// Apply sets the options on flags, which defines the ones that the store accepts.
func (o Options) Apply(flags *flag.FlagSet) error {
	for name, value := range o {
		if err := flags.Set(name, value); err != nil {
			var names []string
			flags.VisitAll(func(defined *flag.Flag) { names = append(names, defined.Name) })
			return fmt.Errorf("option %s=%s: %w (%s accepts %v)", name, value, err, flags.Name(), names)
		}
	}
	return nil
}
