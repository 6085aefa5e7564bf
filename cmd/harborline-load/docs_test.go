package main

import (
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"harborline/load/workload"
)

// documented returns, for each table row in a section of the manual, the names in its first cell.
func documented(t *testing.T, from string) (rows [][]string) {
	t.Helper()
	page, err := os.ReadFile("../../docs/load.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), from)
	section, _, _ = strings.Cut(section, "\n## ")
	for _, cell := range regexp.MustCompile("(?m)^\\| `[^|]*").FindAllString(section, -1) {
		rows = append(rows, regexp.MustCompile(`[\w-]+`).FindAllString(cell, -1))
	}
	return rows
}

// A field must be in one row with the field that it is in, since names such as max recur. An event's may be with its kind.
func TestTheManualNamesEveryFieldOfAWorkload(t *testing.T) {
	rows := append(documented(t, "## Workload files"), append(slices.Concat(documented(t, "| Event |")...), "events"))
	var walk func(reflect.Type, string)
	walk = func(kind reflect.Type, parent string) {
		if kind.Kind() == reflect.Pointer || kind.Kind() == reflect.Slice {
			kind = kind.Elem()
		}
		if kind.Kind() != reflect.Struct {
			return
		}
		for _, field := range reflect.VisibleFields(kind) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if !slices.ContainsFunc(rows, func(row []string) bool {
				return slices.Contains(row, name) && (parent == "" || slices.Contains(row, parent))
			}) {
				t.Errorf("docs/load.md has no row for %s", strings.TrimPrefix(parent+"."+name, "."))
			}
			walk(field.Type, name)
		}
	}
	walk(reflect.TypeFor[workload.Workload](), "")
}

func TestTheManualNamesEveryFlagAndNoOther(t *testing.T) {
	var flags []string
	for _, command := range kong.Must(&commands{}).Model.Children {
		for _, flag := range command.Flags {
			flags = append(flags, "--"+flag.Name)
		}
	}
	named := slices.DeleteFunc(slices.Concat(documented(t, "## Flags")...), func(word string) bool { return !strings.HasPrefix(word, "--") })
	slices.Sort(flags)
	slices.Sort(named)
	if flags = slices.Compact(flags); !slices.Equal(named, flags) {
		t.Errorf("docs/load.md has\n%q, and the program\n%q", named, flags)
	}
}
