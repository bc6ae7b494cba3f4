package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// given returns a flag's value, or nil if the flag was left out.
func given[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}

// amounts is a flag such as lane_cm=450,cabins=1. Unlike pflag's own, it lets no second mention of a name replace the first.
type amounts client.Amounts

func (amounts) Type() string { return "NAME=N,..." }

func (a amounts) String() string {
	var parts []string
	for _, pool := range slices.Sorted(maps.Keys(a)) {
		parts = append(parts, fmt.Sprint(pool, "=", a[pool]))
	}
	return strings.Join(parts, ",")
}

func (a *amounts) Set(text string) error {
	if *a == nil {
		*a = amounts{}
	}
	for part := range strings.SplitSeq(text, ",") {
		pool, number, _ := strings.Cut(part, "=")
		n, err := strconv.ParseInt(number, 10, 64)
		if _, repeated := (*a)[pool]; err != nil || repeated {
			return errors.New("give each pool once, as in lane_cm=450,cabins=1")
		}
		(*a)[pool] = n
	}
	return nil
}
