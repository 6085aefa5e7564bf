package cli

import (
	"reflect"
	"strings"
)

// grammarFor returns a pointer to the grammar that args need: the global flags
// and the one command that they name, or else all commands. Modelling all of
// them takes the parser longer than most take to run.
func grammarFor(args []string) reflect.Value {
	all := reflect.TypeFor[commands]()
	word := strings.ReplaceAll(commandWord(args), "-", "")
	command, ok := all.FieldByNameFunc(func(name string) bool { return strings.EqualFold(name, word) })
	if _, isCommand := command.Tag.Lookup("cmd"); !ok || !isCommand {
		return reflect.New(all)
	}
	return reflect.New(reflect.StructOf([]reflect.StructField{all.Field(0), command}))
}

// afterGlobals returns the arguments that follow the global flags.
func afterGlobals(args []string) []string {
	for len(args) > 0 {
		switch arg := args[0]; {
		case arg == "--home" && len(args) > 1:
			args = args[2:]
		case arg == "--json", strings.HasPrefix(arg, "--home="):
			args = args[1:]
		default:
			return args
		}
	}
	return nil
}

// commandWord returns the first argument after the global flags, unless that is another flag.
func commandWord(args []string) string {
	if rest := afterGlobals(args); len(rest) > 0 && !strings.HasPrefix(rest[0], "-") {
		return rest[0]
	}
	return ""
}

// globalsOf returns the global flags in a grammar from grammarFor.
func globalsOf(grammar reflect.Value) globals { return grammar.Elem().Field(0).Interface().(globals) }
