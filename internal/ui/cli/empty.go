package cli

import (
	"slices"

	"github.com/alecthomas/kong"
)

// narrowing are the flags without which a command does more. A script whose look-up has failed gives one an empty value.
var narrowing = []string{"version", "base", "cut", "space", "as"}

func refuseEmptyFlags(parsed *kong.Context) error {
	for _, given := range parsed.Path {
		flag := given.Flag
		if flag == nil || !slices.Contains(narrowing, flag.Name) {
			continue
		}
		if isEmpty(flag.Target.Interface()) {
			return usage("give it a value, or leave it out", "--%s is empty", flag.Name)
		}
	}
	return nil
}

func isEmpty(value any) bool {
	list, isList := value.([]string)
	return value == "" || isList && (len(list) == 0 || slices.Contains(list, ""))
}
