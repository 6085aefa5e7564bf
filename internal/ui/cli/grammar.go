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

// commandWord returns the first argument after the global flags, unless that is another flag.
func commandWord(args []string) string {
	for i := 0; i < len(args); i++ {
		switch arg := args[i]; {
		case arg == "--home":
			i++
		case arg == "--json", strings.HasPrefix(arg, "--home="):
		case strings.HasPrefix(arg, "-"):
			return ""
		default:
			return arg
		}
	}
	return ""
}

// globalsOf returns the global flags in a grammar from grammarFor.
func globalsOf(grammar reflect.Value) globals { return grammar.Elem().Field(0).Interface().(globals) }
